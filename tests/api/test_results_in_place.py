"""The agent stores a large sum straight into a shared array, before the step has committed."""

import ctypes
import mmap
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import MEMORY, assert_same_bits, check_sum, data, pause, until

import driftsum

SIZE = 1_500_001
LAYOUT = [[0, 1], [2], [3]]


@pytest.fixture(params=[False, True], ids=["clear", "encrypted"])
def start(request, launch):
    def start(**settings):
        return launch(LAYOUT, max_missing=1, patience=50, encrypt=request.param, **settings)

    return start


def begin(comm, make=None):
    # A view that begins and ends inside a page.
    MEMORY.array = (make or comm.empty)(SIZE + 20, np.float32)[7 : SIZE + 7]
    MEMORY.array[:] = data(comm.rank, comm.step, SIZE)
    MEMORY.handle = comm.all_reduce_async(MEMORY.array)


def finish(comm):
    check_sum(comm, MEMORY.array, report := MEMORY.handle.wait())
    return list(report.missing)


def enter(comm):
    MEMORY.block = comm.iteration(lambda: None)
    MEMORY.attempt = MEMORY.block.__enter__()


def leave(comm):
    try:
        finish(comm)
    except driftsum.Error as error:
        MEMORY.block.__exit__(type(error), error, None)
    else:
        MEMORY.block.__exit__(None, None, None)
    return MEMORY.attempt.committed


def begin_but_for_the_end(comm):
    """The array's last page can't be read until `MEMORY.go_on()`, so its copy waits there."""
    libc, MEMORY.array = ctypes.CDLL(None), np.frombuffer(mmap.mmap(-1, 4 * SIZE), np.float32)
    MEMORY.array[:] = data(comm.rank, comm.step, SIZE)
    page = ctypes.c_void_p(MEMORY.array[-1:].ctypes.data // mmap.PAGESIZE * mmap.PAGESIZE)
    # The handler naps, and then the read is tried again.
    libc.signal(signal.SIGSEGV, libc.usleep)
    assert libc.mprotect(page, 1, 0) == 0
    call = ThreadPoolExecutor().submit(comm.all_reduce_async, MEMORY.array)

    def go_on():
        assert libc.mprotect(page, 1, mmap.PROT_READ | mmap.PROT_WRITE) == 0
        MEMORY.handle = call.result()

    MEMORY.go_on = go_on


def stick_with_part_of_the_result(job):
    job.run(begin, [0, 1, 2])
    job[3].run(begin_but_for_the_end)
    job.run(lambda comm: until(lambda: (MEMORY.array != data(comm.rank, 0, SIZE)).any()), [0, 1])


def time_out(_):
    with pytest.raises(driftsum.Timeout):
        MEMORY.handle.wait(0.1)


def has_its_input(comm):
    assert_same_bits(MEMORY.array, data(comm.rank, 0, SIZE))


@pytest.mark.parametrize("replica_size", [None, 1, 4])
@pytest.mark.parametrize("layout", [[[0, 1, 2, 3]], LAYOUT])
def test_the_bits_are_those_of_any_other_sum(launch, layout, replica_size):
    def sum_twice(comm):
        for dtype in (np.float32, np.float16, np.int64):
            array = comm.empty(SIZE + 1, dtype)[1:]
            for _ in range(2):
                array[:] = data(comm.rank, comm.step, SIZE, dtype)
                check_sum(comm, array, comm.all_reduce(array))
            assert comm.is_shared(array)

    job = launch(layout, replica_size=replica_size)
    if replica_size:
        job.run(enter)
    job.run(sum_twice)


@pytest.mark.parametrize("replica_size", [None, 1])
def test_a_rank_with_an_ordinary_array_may_share_the_host(launch, replica_size):
    job = launch(LAYOUT, replica_size=replica_size)
    if replica_size:
        job.run(enter)
    job.run(lambda comm: begin(comm, np.empty if comm.rank == 1 else None))
    job.run(finish)


@pytest.mark.parametrize("replica_size", [None, 1])
def test_an_agent_that_wakes_after_a_timeout_cannot_touch_the_array(start, replica_size):
    job = start(replica_size=replica_size, silence=50)
    own = job.agent(0)
    if replica_size:
        job.run(enter)
    stick_with_part_of_the_result(job)
    pause(own)
    job[3].run(lambda _: MEMORY.go_on())
    job.run(time_out, [0, 1])
    job.run(has_its_input, [0, 1])
    # One rank uses its array again. The other's pages would follow the agent's until written to.
    job[0].run(lambda _: MEMORY.array.fill(-1))
    job.run(lambda _: setattr(MEMORY, "before", MEMORY.array.copy()), [0, 1])
    os.kill(own, signal.SIGCONT)
    assert job.run(finish, [2, 3]) == [[], []]
    job.run(lambda _: assert_same_bits(MEMORY.array, MEMORY.before), [0, 1])
    job.run(finish, [0, 1])


def test_a_timeout_on_one_part_of_an_array_loses_no_result_of_another(launch):
    def sum_halves(comm):
        halves = np.split(comm.empty(2 * SIZE), 2)
        for step, half in enumerate(halves):
            half[:] = data(comm.rank, step, SIZE)
        MEMORY.calls = [(half, comm.all_reduce_async(half)) for half in halves]
        MEMORY.handle = MEMORY.calls[0][1]

    job = launch([[0], [1]])
    job[0].run(sum_halves)
    job[0].run(time_out)
    job[1].run(sum_halves)
    job.run(lambda comm: [check_sum(comm, half, call.wait()) for half, call in MEMORY.calls])


def test_a_step_is_done_again_from_the_inputs_although_the_arrays_were_overwritten(start):
    job = start()
    other = job.agent(3)
    stick_with_part_of_the_result(job)
    os.kill(other, signal.SIGKILL)
    assert job.run(finish, [0, 1, 2]) == [[3]] * 3


def test_the_input_comes_back_if_the_agent_dies(start):
    job = start()
    own = job.agent(0)
    stick_with_part_of_the_result(job)
    os.kill(own, signal.SIGKILL)
    for rank in job[0], job[1]:
        rank.start(finish)
        rank.error(driftsum.AgentLost)
        rank.run(has_its_input)


def test_an_attempt_whose_arrays_are_overwritten_goes_on_when_a_replica_is_lost(start):
    job, rest = start(replica_size=1, silence=50), [0, 1, 2]
    job.run(enter)
    stick_with_part_of_the_result(job)
    job[3].kill()
    assert job.run(leave, rest) == [True] * 3
