"""An agent stops or dies when a large result is half way into the ranks' arrays.

Rank 0 has a shared array, which is copied to after the commit. Rank 1 has an ordinary one, whose
parts are copied as they come, so it sees when to strike. The step may still outrun the signal.
"""

import os
import signal

import numpy as np
import pytest
from harness import MEMORY, assert_same_bits, check_sum, data

import driftsum

SIZE = 24_000_001


def begin(comm):
    MEMORY.array = (comm.empty if comm.rank == 0 else np.empty)(SIZE, np.float32)
    MEMORY.array[:] = data(comm.rank, 0, SIZE)
    MEMORY.handle = comm.all_reduce_async(MEMORY.array)


def strike_half_way(job, agent, signal_number):
    def strike(_):
        samples = MEMORY.array[::100_000]
        while np.array_equal(samples, MEMORY.samples):
            pass
        os.kill(agent, signal_number)

    job.run(begin, [0, 1, 2])
    job[1].run(lambda _: setattr(MEMORY, "samples", MEMORY.array[::100_000].copy()))
    job[1].start(strike)
    job[3].run(begin)
    job[1].result()


def finish(comm, allowed=(), timeout=None):
    try:
        report = MEMORY.handle.wait(timeout)
    except allowed:
        assert_same_bits(MEMORY.array, data(comm.rank, 0, SIZE))
        # The array is the program's again, and this must change no sum.
        MEMORY.array[:] = -1
    else:
        check_sum(comm, MEMORY.array, report)


@pytest.fixture(params=[False, True], ids=["clear", "encrypted"])
def job(request, launch):
    return launch([[0, 1], [2], [3]], max_missing=1, patience=50, encrypt=request.param)


@pytest.mark.parametrize("victim", [0, 2], ids=["own agent", "another agent"])
def test_a_timeout_leaves_the_input_and_the_next_wait_gives_the_sum(job, victim):
    strike_half_way(job, agent := job.agent(victim), signal.SIGSTOP)
    job.run(lambda comm: finish(comm, driftsum.Timeout, 1), [0, 1])
    os.kill(agent, signal.SIGCONT)
    job.run(finish)


def test_a_step_that_is_done_again_leaves_nothing_of_its_first_result(job):
    strike_half_way(job, job.agent(2), signal.SIGKILL)
    job.run(finish, [0, 1, 3])


def test_the_death_of_the_own_agent_leaves_the_input(job):
    strike_half_way(job, job.agent(0), signal.SIGKILL)
    job.run(lambda comm: finish(comm, driftsum.AgentLost), [0, 1])
