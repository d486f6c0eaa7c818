"""Some hosts can't reach each other, and their paths are never repaired."""

from lab_support import assert_passed, run_lab
from launching import run_in_lab

SCENARIO = """
hosts = 3
rail_mbit = 1000
steps = 8
bytes = 4
events = [{ step = 1, kind = "dead_path", host = 0, peer = 1 }]
"""

# Only rank 1 has the state that rank 0 needs, and knows where their pair goes on.
PROGRAM = """
import numpy, driftsum

def load(saved):
    global count
    assert len(saved) == 3_000_001
    count = saved[0]

count, has_rejoined = 0, False
with driftsum.init(timeout=60) as comm:
    groups = [comm] if comm.rank == 2 else [comm.group([0, 1]), comm]
    if comm.rank == 1:
        comm.share_state(lambda: bytes([count]) + bytes(3_000_000))
    while count < 8:
        print(f"step {count}\\n", end="", flush=True)
        if (comm.rank, count) == (0, 5) and not has_rejoined:
            count, has_rejoined = None, True
            comm.rejoin(load)
        with comm.iteration():
            for group in groups:
                array = numpy.full(1000, count)
                report = group.all_reduce(array)
                assert (array == count * len(report.members)).all() and not report.missing
        count += 1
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
