"""What a rank makes of the variables of other launchers, also of one inside another."""

import socket
import subprocess

import pytest
from launching import environment

SUM = """if True:
    import numpy, driftsum
    driftsum.init().all_reduce(array := numpy.ones(1))
    print(f"got {array[0]:.0f}.")
"""


def start_rank(env, **how):
    how |= {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen(["python", "-c", SUM], env=env, **how)


def test_ranks_of_mpich_on_one_machine_sum_with_each_other():
    """Its launcher sets these variables, and gives each rank a socket to itself."""
    shared, ranks = environment() | {"PMI_SIZE": "3", "MPI_LOCALNRANKS": "3"}, []
    for rank in "012":
        ours, theirs = socket.socketpair()
        with ours, theirs:
            own = {"PMI_RANK": rank, "PMI_FD": str(theirs.fileno())}
            ranks.append(start_rank(shared | own, pass_fds=[theirs.fileno()]))
    assert [rank.stdout.readline() for rank in ranks] == ["got 3.\n"] * 3
    assert [rank.communicate() and rank.returncode for rank in ranks] == [0] * 3


@pytest.mark.parametrize(
    ("variables", "advice"),
    [
        ({"PMI_RANK": "0", "PMI_SIZE": "4", "MPI_LOCALNRANKS": "2"}, "DRIFTSUM_JOB"),
        ({"PMIX_RANK": "0"}, "DRIFTSUM_WORLD_SIZE"),
        ({"PALS_RANKID": "2"}, "DRIFTSUM_WORLD_SIZE"),
    ],
)
def test_a_rank_whose_launcher_says_too_little_is_refused(variables, advice):
    output = start_rank(environment() | variables).communicate()[0]
    assert "ConfigError" in output and advice in output, output
