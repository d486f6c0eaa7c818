"""Ranks of one machine that are in different containers, on the machine's own network."""

import subprocess

import pytest
from harness import until
from launching import LIMIT_S, environment, free_ports, run_together

CONTAINER = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child"]

pytestmark = pytest.mark.skipif(
    subprocess.run([*CONTAINER, "true"], capture_output=True).returncode != 0,
    reason="cannot make namespaces",
)

# Rank 0 comes first, and so would start an agent that all share. The rest outlive its container.
FINISHES_FIRST = """if True:
    import os, sys, time, numpy, driftsum
    rank, folder = int(os.environ["RANK"]), sys.argv[1]
    while rank and not os.path.exists(f"{folder}/has an agent"):
        time.sleep(0.05)
    with driftsum.init() as comm:
        rest = comm.group([1, 2]) if rank else None
        comm.barrier()
        if rank:
            while not os.path.exists(f"{folder}/has ended"):
                time.sleep(0.05)
            rest.all_reduce(ones := numpy.ones(1))
            print(f"got {ones[0]:.0f}.")
"""

# The container of rank 0 says when it has an agent, and the script round it when it has ended.
IN_A_CONTAINER = f"""
    {" ".join(CONTAINER)} sh -c '
        (until grep -qs agent /proc/[0-9]*/cmdline --null-data -x; do sleep 0.05; done
         touch "$2/has an agent") &
        exec python -c "$1" "$2"' - "$@" && touch "$2/has ended"
"""


@pytest.mark.parametrize("has_port", [False, True], ids=["any port", "one port"])
def test_the_rest_go_on_when_the_first_container_ends(tmp_path, has_port):
    rank = ["WORLD_SIZE=3", "sh", "-c", IN_A_CONTAINER, "-", FINISHES_FIRST, tmp_path]
    port = free_ports(1)[0] if has_port else ""
    output = run_together(*(["env", f"RANK={it}", *rank] for it in range(3)), job="a", port=port)
    assert output.count("got 2.") == 2, output


def test_the_same_under_driftsum_run(tmp_path):
    (hosts := tmp_path / "hosts").write_text(f"127.0.0.1:{free_ports(1)[0]} slots=3")
    rank = ["sh", "-c", IN_A_CONTAINER, "-", FINISHES_FIRST, tmp_path]
    output = run_together(["driftsum", "run", "--hostfile", hosts, "--", *rank])
    assert output.count("got 2.") == 2, output


LAYOUT = "import os, driftsum; os.write(1, b'%d hosts' % len(driftsum.init().layout))"


@pytest.mark.parametrize(
    ("prefixes", "host", "hosts"),
    [
        ([[], []], "", 1),
        ([CONTAINER, CONTAINER], "", 2),
        ([CONTAINER, CONTAINER], "this", 1),
        ([["env", f"SLURM_STEP_ID={step}"] for step in range(2)], "", 2),
    ],
    ids=["together", "containers", "containers with one DRIFTSUM_HOST", "Slurm steps"],
)
def test_which_ranks_share_an_agent(prefixes, host, hosts):
    ranks = [
        [*it, "env", f"DRIFTSUM_RANK={rank}", "python", "-c", LAYOUT]
        for rank, it in enumerate(prefixes)
    ]
    output = run_together(*ranks, job="a", host=host, world_size=2)
    assert output.count(f"{hosts} hosts") == 2, output


def test_a_replacement_from_another_container_finds_its_ranks_agent(tmp_path):
    program = """if True:
        import os, numpy, driftsum
        with driftsum.init(patience="1h") as comm:
            if not comm.joined_late:
                comm.barrier()
                if comm.rank == 1:
                    os._exit(1)
            comm.all_reduce(ones := numpy.ones(1))
            assert ones[0] == 2 and len(comm.layout) == 1
    """
    env = environment(job="a", world_size=2)

    def start(rank, *prefix):
        command = [*prefix, "python", "-c", program]
        return subprocess.Popen(command, env=env | {"DRIFTSUM_RANK": str(rank)})

    with start(0) as first, start(1) as second:
        until(lambda: second.poll() is not None)
        assert start(1, *CONTAINER).wait(LIMIT_S) == first.wait(LIMIT_S) == 0
