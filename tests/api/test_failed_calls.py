"""A call that fails aborts its attempt, also if it never reached the agent and is caught."""

import resource
from pathlib import Path

import numpy as np
import pytest

import driftsum


def without_room_for_the_copy(comm):
    gradient, limits = np.ones(8 << 20), resource.getrlimit(resource.RLIMIT_AS)
    used = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used + (16 << 20), limits[1]))
    try:
        comm.all_reduce(gradient)
    finally:
        resource.setrlimit(resource.RLIMIT_AS, limits)


CALLS = {
    "no room": without_room_for_the_copy,
    "not contiguous": lambda comm: comm.all_reduce_async(np.ones(8)[::2]),
    "wrong size": lambda comm: comm.all_gather(np.ones(3), np.ones(1)),
    "no such rank": lambda comm: comm.send(np.ones(1), 7),
}


@pytest.mark.parametrize("name", CALLS)
def test_a_call_that_fails_before_it_is_made_aborts_the_attempt(launch, name):
    def rank(comm, call=CALLS[name]):
        updates, errors = [], (driftsum.OutOfMemory, driftsum.InvalidArgument)
        with comm.iteration(lambda: updates.append("unsummed")), pytest.raises(errors):
            call(comm)
        while not comm.committed:
            with comm.iteration(lambda: updates.append("summed")):
                comm.all_reduce(np.ones(1))
        return updates

    assert launch([[0, 1]], replica_size=1).run(rank) == [["summed"]] * 2
