"""Results that are read where the agent has put them."""

import os
import signal

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, assert_same_bits, check_sum, data, step, until

import driftsum

SIZE = 300_000


def borrow(comm):
    MEMORY.report = comm.all_reduce(data(comm.rank, comm.step, SIZE), borrow=True)
    MEMORY.copy = MEMORY.report.result.copy()
    check_sum(comm, MEMORY.copy, MEMORY.report)


def check_unchanged(_):
    assert_same_bits(MEMORY.report.result, MEMORY.copy)


def address_of_next_result(comm):
    return comm.all_reduce(np.ones(SIZE, np.float32), borrow=True).result.ctypes.data


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])
def test_every_collective_lends_its_result_and_leaves_its_input_alone(launch, shared):
    def rank(comm):
        parts = {rank: data(rank, 0, SIZE).reshape(3, -1) for rank in range(3)}
        total = driftsum.reference_sum(parts, comm.layout)
        array = (comm.empty if shared else np.empty)(total.shape, np.float32)
        array[:] = parts[comm.rank]
        array.flags.writeable = False
        expected = {
            comm.all_reduce_async(array, borrow=True): total,
            comm.broadcast_async(array, root=1, borrow=True): parts[1],
            comm.reduce_scatter_async(None, array): total[comm.rank],
            comm.all_gather_async(None, array): np.concatenate(list(parts.values())).ravel(),
            comm.all_reduce_async(array[:0], borrow=True): total[:0],
        }
        for handle, value in expected.items():
            assert_same_bits(result := handle.wait().result, value)
            with pytest.raises(ValueError, match="WRITEABLE"):
                result.flags.writeable = True
        assert_same_bits(array, parts[comm.rank])
        assert comm.is_shared(array) == shared
        assert step(comm).result is None

    launch([[0, 1], [2]]).run(rank)


def test_a_result_keeps_its_room_until_it_is_dropped(launch):
    def rank(comm):
        borrow(comm)
        view = MEMORY.report.result[5:]
        del MEMORY.report
        assert len({address_of_next_result(comm) for _ in range(50)}) < 5
        assert_same_bits(view, MEMORY.copy[5:])

    launch([[0], [1]]).run(rank)


def test_an_iteration_does_not_keep_results_that_were_dropped(launch):
    def rank(comm):
        with comm.iteration(lambda: None) as attempt:
            assert len({address_of_next_result(comm) for _ in range(50)}) < 5
        assert attempt.committed

    launch([[0], [1]], replica_size=1).run(rank)


@pytest.mark.parametrize("leave", ["close", "abort"])
def test_a_result_outlasts_its_rank_while_the_agent_goes_on(launch, leave):
    job = launch([[0, 1], [2]], max_missing=1)
    job.run(borrow)
    job[0].run(lambda comm: getattr(comm, leave)())
    job.run(lambda _: delattr(MEMORY, "report"), [1, 2])
    job.run(lambda comm: [step(comm, SIZE) for _ in range(5)], [1, 2])
    job[0].run(check_unchanged)


def test_the_room_of_a_rank_that_has_left_is_used_again_once_it_drops_the_result(launch):
    job = launch([[0, 1]], max_missing=1)
    job.run(borrow)
    job[0].run(lambda comm: comm.close())
    first = job[1].run(lambda _: MEMORY.report.result.ctypes.data)
    job.run(lambda _: delattr(MEMORY, "report"))
    until(lambda: job[1].run(address_of_next_result) == first)


def test_a_result_outlasts_its_agent(launch):
    job = launch([[0], [1], [2]], max_missing=1)
    job.run(borrow)
    os.kill(job.agent(0), signal.SIGKILL)
    job[0].start(step)
    job[0].error(driftsum.AgentLost)
    job[0].run(lambda comm: comm.rejoin())
    job.run(lambda comm: step(comm, SIZE))
    job.run(check_unchanged)


def test_a_call_that_timed_out_lends_its_result_later(launch):
    def call(comm):
        MEMORY.array = comm.empty(SIZE)
        MEMORY.array[:] = data(comm.rank, 0, SIZE)
        comm.all_reduce(MEMORY.array, borrow=True)

    def wait_again(comm):
        report = MEMORY.error.handle.wait(HANG_SECONDS)
        check_sum(comm, report.result, report)
        assert np.isnan(MEMORY.array).all()

    job = launch([[0], [1]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    job[0].start(call)
    job[0].error(driftsum.Timeout)
    job[0].run(lambda _: MEMORY.array.fill(np.nan))
    job[1].run(lambda comm: step(comm, SIZE))
    job[0].run(wait_again)
