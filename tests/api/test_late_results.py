"""Results that come, or are copied, after a timeout or after the rank has left."""

import contextlib
import mmap
import os
import signal
import threading
import time

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, assert_same_bits, check_sum, data, step, until

import driftsum

SIZE = 300_000


@pytest.mark.parametrize("how", ["close", "abort"])
def test_a_wait_after_leaving_gives_the_calls_own_sum(launch, how):
    def time_out(comm):
        MEMORY.array = data(comm.rank, 0, SIZE)
        MEMORY.handle = comm.all_reduce_async(MEMORY.array)
        with pytest.raises(driftsum.Timeout):
            MEMORY.handle.wait(0.1)

    def leave(comm):
        until(MEMORY.handle.done)
        getattr(comm, how)()

    def use_the_room_again(comm):
        others = comm.group([1, 2])
        for _ in range(10):
            step(others, SIZE)

    job = launch([[0, 1, 2]])
    job[0].run(time_out)
    job.run(lambda comm: step(comm, SIZE), [1, 2])
    job[0].run(leave)
    job.run(use_the_room_again, [1, 2])
    job[0].run(lambda comm: check_sum(comm, MEMORY.array, MEMORY.handle.wait()))


def test_an_abort_does_not_spoil_the_copy_that_another_thread_is_making(launch, tmp_path):
    size = 64 << 20

    def abort_in_mid_copy(comm):
        # Every page of a new file faults, which makes the copy slow enough to be overtaken.
        with open(tmp_path / "out", "w+b") as file:
            file.truncate(size)
            memory = mmap.mmap(file.fileno(), size)
        memory.madvise(mmap.MADV_RANDOM)
        out = np.frombuffer(memory, np.uint8)
        (tmp_path / "out").unlink()

        def abort():
            while not (out[0] or out[-1]):
                time.sleep(0.001)
            comm.abort()
            (tmp_path / "aborted").touch()

        threading.Thread(target=abort, daemon=True).start()
        comm.all_gather(out, np.ones(size // 2, np.uint8))
        return np.unique(out[::512]).tolist()

    def use_the_room_again(comm):
        alone, array = comm.group([1]), comm.empty(size, np.uint8)
        array[:] = 7
        comm.all_gather(None, np.ones(size // 2, np.uint8))
        while not (tmp_path / "aborted").exists():
            time.sleep(0.001)
        for _ in range(3):
            alone.all_reduce(array, borrow=True)

    job = launch([[0, 1]])
    job[1].start(use_the_room_again)
    assert job[0].run(abort_in_mid_copy) == [1]
    job[1].result()


def time_out_unheard(launch, shared=False):
    """A job whose rank 0 has a call that has timed out, though nobody has asked about it."""

    def call(comm):
        MEMORY.array = (comm.empty if shared else np.empty)(SIZE, np.float32)
        MEMORY.array[:] = data(comm.rank, 0, SIZE)
        MEMORY.handle = comm.all_reduce_async(MEMORY.array)
        # This one is made later, so it also times out later.
        timed_out = threading.Event()
        comm.group([0, 1]).barrier_async().add_done_callback(lambda _: timed_out.set())
        assert timed_out.wait(HANG_SECONDS)

    job = launch([[0], [1]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    job[0].run(call)
    return job


def has_the_sum(comm):
    parts = {rank: data(rank, 0, SIZE) for rank in range(2)}
    return np.array_equal(MEMORY.array, driftsum.reference_sum(parts, comm.layout))


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])
def test_a_call_whose_timeout_nobody_saw_has_its_sum_before_the_next_one_ends(launch, shared):
    job = time_out_unheard(launch, shared)
    job[0].run(lambda _: delattr(MEMORY, "handle"))
    job[1].start(lambda comm: (step(comm, SIZE), step(comm)))
    job[0].run(step)
    assert job[0].run(has_the_sum)
    job[1].result()


def test_a_call_whose_timeout_nobody_saw_goes_on_while_the_rank_computes(launch):
    job = time_out_unheard(launch)
    job[1].run(lambda comm: step(comm, SIZE))
    until(lambda: job[0].run(has_the_sum))
    job[0].run(lambda comm: comm.close())
    assert job[0].run(lambda _: MEMORY.handle.wait().step) == 0


@pytest.mark.parametrize("how", ["done", "callback", "wait"])
def test_a_caller_that_knows_of_the_timeout_has_its_array_until_it_waits(launch, how):
    def learn_and_scribble(comm):
        if how == "done":
            until(MEMORY.handle.done)
        elif how == "callback":
            called = threading.Event()
            MEMORY.handle.add_done_callback(lambda _: called.set())
            assert called.wait(HANG_SECONDS)
        else:
            with pytest.raises(driftsum.Timeout):
                MEMORY.handle.wait()
        assert_same_bits(MEMORY.array, data(comm.rank, 0, SIZE))
        MEMORY.array[:] = np.nan

    job = time_out_unheard(launch)
    job[0].run(lambda comm: setattr(MEMORY, "later", comm.barrier_async()))
    job[0].run(learn_and_scribble)
    job[1].start(lambda comm: (step(comm, SIZE), comm.barrier()))
    job[0].start(lambda _: MEMORY.later.wait(HANG_SECONDS))
    job[0].error(driftsum.ConfigError, "held back")
    assert job[0].run(lambda _: np.isnan(MEMORY.array).all())
    job[0].run(lambda comm: check_sum(comm, MEMORY.array, MEMORY.handle.wait()))
    job[1].result()


@pytest.mark.parametrize("how", ["done", "wait"])
@pytest.mark.parametrize("whose", ["its own", "another call's"])
def test_a_late_callback_leaves_the_array_to_a_program_that_has_it_back(launch, whose, how):
    def time_out(comm):
        MEMORY.array = data(comm.rank, 0, SIZE)
        handle = MEMORY.handle = comm.all_reduce_async(MEMORY.array)
        may_run, has_run = MEMORY.events = threading.Event(), threading.Event()

        def callback(_):
            may_run.wait(HANG_SECONDS)
            with contextlib.suppress(driftsum.Timeout):
                getattr(handle, how)()
            has_run.set()

        other = comm.group([0, 1], name="other").barrier_async()
        (handle if whose == "its own" else other).add_done_callback(callback)
        with pytest.raises(driftsum.Timeout):
            handle.wait(0.01)
        MEMORY.array[:] = np.nan

    def finish(comm):
        comm.group([0, 1], name="after the sum").barrier()
        MEMORY.events[0].set()
        assert MEMORY.events[1].wait(HANG_SECONDS)
        assert np.isnan(MEMORY.array).all()
        check_sum(comm, MEMORY.array, MEMORY.handle.wait())

    def peer(comm):
        step(comm, SIZE)
        comm.group([0, 1], name="other").barrier()
        comm.group([0, 1], name="after the sum").barrier()

    job = launch([[0, 1]])
    job[0].run(time_out)
    job[1].start(peer)
    job[0].start(finish)
    job.results()


def test_a_callback_may_wait_again_by_another_callback_or_for_a_call_of_its_own(launch):
    def call_back(comm):
        arrays = MEMORY.arrays = [data(comm.rank, 0, SIZE) for _ in "ab"]
        MEMORY.has_timed_out, MEMORY.is_over = threading.Event(), threading.Event()

        def first(handle):
            own = comm.group([0, 1]).all_reduce_async(arrays[1])
            with pytest.raises(driftsum.Timeout):
                own.wait(0.01)
            handle.add_done_callback(lambda _: MEMORY.is_over.set())
            MEMORY.has_timed_out.set()
            own.wait()

        (handle := comm.all_reduce_async(arrays[0])).add_done_callback(first)
        handle._native.set_timeout(0.01)
        assert MEMORY.has_timed_out.wait(HANG_SECONDS)

    job = launch([[0, 1]])
    job[0].run(call_back)
    sums = job[1].run(
        lambda comm: [
            (group.all_reduce(array := data(1, 0, SIZE)), array)[1]
            for group in (comm, comm.group([0, 1]))
        ]
    )
    assert job[0].run(lambda _: MEMORY.is_over.wait(HANG_SECONDS))
    assert_same_bits(np.stack(job[0].run(lambda _: MEMORY.arrays)), np.stack(sums))


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("which", [0, 1], ids=["an earlier bucket", "the same bucket"])
def test_a_retry_with_a_copy_is_refused_and_uses_no_step(launch, is_shared, which):
    sizes = SIZE, SIZE // 2

    def retry(comm):
        MEMORY.arrays = [(comm.empty if is_shared else np.empty)(it, np.float32) for it in sizes]
        for number, array in enumerate(MEMORY.arrays):
            array[:] = data(comm.rank, number, len(array))
        copy = MEMORY.arrays[which].copy()
        MEMORY.handles = [comm.all_reduce_async(it) for it in MEMORY.arrays]
        with pytest.raises(driftsum.Timeout):
            MEMORY.handles[-1].wait(0.01)
        with pytest.raises(driftsum.ConfigError, match="has used no step"):
            comm.all_reduce_async(copy)

    def finish(comm):
        for array, handle in zip(MEMORY.arrays, MEMORY.handles, strict=True):
            check_sum(comm, array, handle.wait())
        step(comm, SIZE)

    job = launch([[0], [1]])
    job[0].run(retry)
    job[0].start(finish)
    job[1].start(lambda comm: [step(comm, it) for it in (*sizes, SIZE)])
    job.results()


def test_an_agents_death_takes_no_copy_of_a_shared_array(launch):
    def start(comm):
        MEMORY.array = comm.empty(SIZE)
        MEMORY.handle = comm.all_reduce_async(MEMORY.array)

    job = launch([[0], [1]])
    job[0].run(start)
    os.kill(job.agent(0), signal.SIGKILL)
    job[0].start(lambda _: MEMORY.handle.wait())
    job[0].error(driftsum.AgentLost)
    assert job[0].run(lambda comm: comm.is_shared(MEMORY.array))
