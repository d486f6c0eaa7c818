"""Some hosts can't reach each other, and their paths are never repaired."""

from lab_support import assert_passed, run_lab
from launching import run_in_lab

SCENARIO = """
hosts = 3
ranks_per_host = [2, 1, 1]
rail_mbit = 1000
steps = 8
bytes = 4
events = [{ step = 1, kind = "dead_path", host = 0, peer = 1 }]
"""

# Only rank 2, on host 1, has the state that rank 0 needs. It is also its only peer.
PROGRAM = """
import numpy, driftsum

def load(saved):
    global count
    assert len(saved) == 3_000_001
    count = saved[0]

def update():
    global count, has_failed
    if (comm.rank, count) == (0, 4) and not has_failed:
        count, has_failed = None, True
        raise FloatingPointError
    count += 1

count, has_failed = 0, False
with driftsum.init(replica_size=2, timeout=60) as comm:
    groups = [comm.group([comm.shard, comm.shard + 2]), comm]
    comm.share_state(lambda: bytes([count]) + bytes(3_000_000), load)
    while comm.committed < 8:
        print(f"step {comm.committed}\\n", end="", flush=True)
        try:
            with comm.iteration(update) as it:
                for group in groups:
                    array = numpy.full(1000, count)
                    report = group.all_reduce(array)
                    assert (array == it.number * len(report.members)).all() and not report.missing
        except FloatingPointError:
            pass
    assert (count, has_failed) == (8, comm.rank == 0)
"""


def test_a_rank_comes_back_by_way_of_a_third_host(tmp_path):
    scenario = tmp_path / "dead-path.toml"
    scenario.write_text(SCENARIO)
    run_in_lab(scenario, "python", "-c", PROGRAM)


def test_steps_find_the_one_host_that_reaches_another(tmp_path):
    cuts = ", ".join(
        f'{{ step = 1, kind = "dead_path", host = 0, peer = {it} }}' for it in range(1, 7)
    )
    scenario = tmp_path / "dead-paths.toml"
    scenario.write_text(
        "hosts = 8\nrail_mbit = 1000\nsteps = 12\nbytes = 1000000\ncompute_ms = 200\n"
        f"events = [{cuts}]"
    )
    assert_passed(run_lab(scenario))
