"""Timeouts, Ctrl-C, callbacks, and an agent that freezes or dies."""

import gc
import itertools
import os
import queue
import signal
import sys
import threading
import time
import weakref

import numpy as np
import pytest
import training
from harness import HANG_SECONDS, MEMORY, assert_same_bits, check_sum, data, pause, step, until

import driftsum

SIZE = 1_500_000
both_memories = pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])


def call_and_remember(shared):
    def rank(comm):
        MEMORY.array = (comm.empty if shared else np.empty)(SIZE, np.float32)
        MEMORY.array[:] = data(comm.rank, comm.step, SIZE)
        comm.all_reduce(MEMORY.array)

    return rank


def check_unchanged_and_scribble(comm):
    assert_same_bits(MEMORY.array, data(comm.rank, MEMORY.error.handle.step, SIZE))
    MEMORY.array[:] = np.nan


def check_refused(comm):
    for call, array in itertools.product(
        (comm.all_reduce, comm.all_reduce_async), (MEMORY.array, np.ones(3))
    ):
        with pytest.raises(driftsum.ConfigError, match="was not made"):
            call(array)


def wait_again(comm):
    check_sum(comm, MEMORY.array, MEMORY.error.handle.wait(HANG_SECONDS))


def interrupt_when(condition):
    """Ctrl-C, once a thread sees `condition`. That takes the GIL, so the call must release it."""

    def press():
        until(condition)
        os.kill(os.getpid(), signal.SIGINT)

    threading.Thread(target=press, daemon=True).start()


@both_memories
def test_a_call_that_timed_out_keeps_its_step_and_its_bytes(launch, shared):
    job = launch([[0], [1], [2]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    job[1].start(lambda comm: step(comm, SIZE))
    job[0].start(call_and_remember(shared))
    error = job[0].error(driftsum.Timeout, "rank 2")
    assert (error.step, error.ranks) == (0, [2])
    job[0].run(check_unchanged_and_scribble)

    job[2].run(lambda comm: step(comm, SIZE))
    job[1].result()
    # No later call is made, and its result waits until it is asked for.
    job[0].run(check_refused)
    assert job[0].run(lambda _: np.isnan(MEMORY.array).all())
    job[0].run(wait_again)
    assert [report.step for report in job.run(step)] == [1] * 3


@both_memories
def test_ctrl_c_interrupts_a_call_which_stays_bound(launch, shared):
    job = launch([[0], [1]])
    job[0].run(lambda comm: interrupt_when(lambda: comm.step == 1))
    job[0].start(call_and_remember(shared))
    job[0].error(KeyboardInterrupt)
    job[0].run(check_unchanged_and_scribble)
    job[1].run(lambda comm: step(comm, SIZE))
    job[0].run(wait_again)


@both_memories
def test_an_interrupt_that_loses_the_race_has_a_report_and_no_handle(launch, shared, tmp_path):
    def rank(comm):
        def interrupt(*_):
            (tmp_path / "signalled").touch()
            until(handle.done)
            raise KeyboardInterrupt

        array = (comm.empty if shared else np.empty)(SIZE, np.float32)
        array[:] = data(comm.rank, comm.step, SIZE)
        handle = comm.all_reduce_async(array)
        signal.signal(signal.SIGINT, interrupt)
        # The signal must come within the native wait, which is where that frame gives up the GIL.
        main, seen = threading.get_ident(), []

        def is_in_the_wait():
            frame = sys._current_frames()[main]
            seen.append(frame.f_code.co_name == "wait" and "_handle" in frame.f_code.co_filename)
            return sum(seen) >= 3

        interrupt_when(is_in_the_wait)
        with pytest.raises(KeyboardInterrupt) as caught:
            handle.wait()
        assert caught.value.handle is None
        assert caught.value.report == handle.wait()
        check_sum(comm, array, caught.value.report)

    job = launch([[0], [1]])
    job[0].start(rank)
    until((tmp_path / "signalled").exists)
    job[1].run(lambda comm: step(comm, SIZE))
    job[0].result()


def test_a_call_does_not_report_the_timeout_of_an_earlier_step_that_has_since_completed(launch):
    def first(comm):
        MEMORY.handles = [comm.barrier_async() for _ in range(2)]
        until(MEMORY.handles[1].done)
        with pytest.raises(driftsum.Timeout):
            MEMORY.handles[0].wait()

    def second(_):
        assert MEMORY.handles[0].wait().step == 0
        assert not MEMORY.handles[1].done()
        with pytest.raises(driftsum.Timeout) as caught:
            MEMORY.handles[1].wait(0.2)
        return caught.value.step

    job = launch([[0], [1]], timeout="3s")
    job[0].run(first)
    job[1].run(lambda comm: comm.barrier())
    assert job[0].run(second) == 1


def test_ctrl_c_interrupts_init(launch):
    job = launch([[0], [1]], init=False)
    job[0].start_init()
    until(job.agents)
    job[0].process.send_signal(signal.SIGINT)
    job[0].error(KeyboardInterrupt)
    job.init()
    job.run(step)


def test_a_failed_wait_takes_back_the_part_of_the_result_that_had_come(launch):
    size = 30_000_000

    def rank(comm):
        array = np.ones(size, np.float32)
        handle = comm.all_reduce_async(array)
        until(lambda: (array[::10_007] != 1).any())
        os.kill(agent, signal.SIGSTOP)
        try:
            handle.wait(0.1)
        except driftsum.Timeout:
            assert (array == 1).all()
        os.kill(agent, signal.SIGCONT)
        handle.wait()
        assert (array == 2).all()

    job = launch([[0], [1]])
    agent = job.agent(1)
    job[1].start(lambda comm: comm.all_reduce(np.ones(size, np.float32)))
    job[0].run(rank)


@both_memories
def test_a_frozen_agent_is_named_and_still_gets_the_bound_bytes(launch, shared):
    job = launch([[0], [1]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    agent = job.agent(0)
    pause(agent)
    job[0].start(call_and_remember(shared))
    job[0].error(driftsum.Timeout, f"agent (process {agent})")
    job[0].run(check_unchanged_and_scribble)
    os.kill(agent, signal.SIGCONT)
    job[1].run(lambda comm: step(comm, SIZE))
    job[0].run(wait_again)


def test_no_wait_blames_an_agent_that_has_spoken_since(launch):
    def time_out_in_two_groups(comm):
        pause(comm.agent_pid)
        MEMORY.first, MEMORY.second = comm.barrier_async(), MEMORY.group.barrier_async()
        with pytest.raises(driftsum.Timeout, match="does not answer"):
            MEMORY.first.wait()
        while not MEMORY.second.done():
            time.sleep(0.01)
        os.kill(comm.agent_pid, signal.SIGCONT)

    def wait_for_both(_):
        MEMORY.first.wait(60)
        assert not MEMORY.second.done()
        with pytest.raises(driftsum.Timeout) as caught:
            MEMORY.second.wait()
        assert "does not answer" not in str(caught.value)

    job = launch([[0], [1]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    job.run(lambda comm: setattr(MEMORY, "group", comm.group(range(2))))
    job[0].run(time_out_in_two_groups)
    job[1].run(lambda comm: comm.barrier())
    job[0].run(wait_for_both)


def test_a_frozen_agent_blocks_neither_thousands_of_calls_nor_close(launch):
    def rank(comm):
        handles = [comm.barrier_async() for _ in range(4096)]
        with pytest.raises(driftsum.Timeout, match="agent"):
            comm.barrier_async()
        assert comm.step == 4096
        comm.close()
        with pytest.raises(driftsum.Closed):
            handles[-1].wait()

    job = launch([[0]], timeout="3s")
    pause(job.agent(0))
    job.run(rank)


@both_memories
def test_rejoin_replaces_an_agent_that_died(launch, shared):
    job = launch([[0], [1], [2]])
    job.run(lambda comm: setattr(MEMORY, "group", comm.group(range(3))))
    job.run(lambda comm: (step(comm), step(MEMORY.group), step(MEMORY.group)))
    agent = job.agent(0)
    job[0].start(call_and_remember(shared))
    os.kill(agent, signal.SIGKILL)
    job[0].error(driftsum.AgentLost, "rejoin()")
    job[0].run(lambda _: assert_same_bits(MEMORY.array, data(0, 1, SIZE)))

    job.start(step, [1, 2])
    job[0].run(lambda comm: comm.rejoin())
    assert job.agent(0) != agent
    job[0].start(step)
    assert [(report.step, report.missing) for report in job.results()] == [(1, [])] * 3
    job.start(lambda _: step(MEMORY.group))
    job[0].error(driftsum.ConfigError, "replica_size")
    for rank in (1, 2):
        job[rank].error(driftsum.GroupLost)


@both_memories
def test_the_next_iteration_replaces_an_agent_that_died(launch, shared):
    def call(comm):
        array = comm.empty(SIZE) if shared else np.zeros(SIZE, np.float32)
        with comm.iteration(pytest.fail) as attempt:
            handle = comm.all_reduce_async(array)
            os.kill(agent, signal.SIGKILL)
            handle.wait()
        return attempt.committed

    job = launch([[0], [1], [2]], replica_size=1)
    job.run(training.start([None, range(3), range(3)]))
    job.run(training.iterate)
    agent = job.agent(0)
    assert job[0].run(call) is False
    assert job.run(training.iterate) == [[]] * 3
    assert job.agent(0) != agent
    assert training.assert_same_state(job) == [[]] * 2


def test_callbacks_run_in_order_with_nobody_waiting(launch):
    def rank(comm):
        seen = queue.Queue()
        for number in range(50):
            array = data(comm.rank, number, 10_000)
            handle = comm.all_reduce_async(array)
            handle.add_done_callback(lambda it, array=array: seen.put((array, it.wait())))
        comm.group([0, 1]).barrier()
        for number in range(50):
            array, report = seen.get(timeout=HANG_SECONDS)
            assert report.step == number
            check_sum(comm, array, report)
        handle.add_done_callback(seen.put)
        assert seen.get_nowait() is handle

    def late(comm):
        comm.group([0, 1]).barrier()
        for _ in range(50):
            step(comm, 10_000)

    job = launch([[0], [1]])
    job[0].start(rank)
    job[1].start(late)
    job.results()


def test_a_callback_hears_of_a_timeout(launch):
    def rank(comm):
        def callback(handle):
            with pytest.raises(driftsum.Timeout) as caught:
                handle.wait()
            errors.put(caught.value)

        errors = queue.Queue()
        handle = comm.barrier_async()
        assert not handle.done()
        handle.add_done_callback(callback)
        error = errors.get(timeout=HANG_SECONDS)
        assert handle.done()
        return error.ranks

    assert launch([[0], [1]], timeout="3s")[0].run(rank) == [1]


def test_a_dropped_handle_keeps_its_array_until_the_call_ends(launch):
    def drop(comm):
        array = data(comm.rank, 0, SIZE)
        MEMORY.array = weakref.ref(array)
        comm.all_reduce_async(array)
        del array
        gc.collect()
        assert MEMORY.array() is not None

    job = launch([[0], [1]])
    job[0].run(drop)
    job[1].run(lambda comm: step(comm, SIZE))
    job.run(step)
    assert job[0].run(lambda _: MEMORY.array() is None)


def test_a_call_behind_one_that_timed_out_gets_a_wait_of_its_own(launch):
    def time_out(comm):
        MEMORY.handles = [comm.all_reduce_async(data(comm.rank, n, 10)) for n in range(2)]
        with pytest.raises(driftsum.Timeout):
            MEMORY.handles[0].wait()

    job = launch([[0], [1]], timeout="3s")
    job[0].run(time_out)
    job[1].run(lambda comm: comm.all_reduce(data(comm.rank, 0, 10)).step)
    assert job[0].run(lambda _: MEMORY.handles[0].wait().step) == 0
    job[0].start(lambda _: MEMORY.handles[1].wait().step)
    time.sleep(0.2)
    job[1].run(lambda comm: comm.all_reduce(data(comm.rank, 1, 10)).step)
    assert job[0].result() == 1


def test_a_call_that_finds_no_room_says_that_it_was_not_made(launch):
    def overfill(comm):
        MEMORY.handles = [comm.barrier_async() for _ in range(4096)]
        with pytest.raises(driftsum.Timeout, match="not made") as caught:
            comm.barrier_async()
        return caught.value.handle, caught.value.step, comm.step

    job = launch([[0], [1]], timeout="3s")
    assert job[0].run(overfill) == (None, 0, 4096)


def test_the_first_wait_after_a_freeze_does_not_blame_an_agent_that_is_back(launch):
    def call(comm):
        MEMORY.handle, ended = comm.barrier_async(), threading.Event()
        MEMORY.handle.add_done_callback(lambda _: ended.set())
        assert ended.wait(HANG_SECONDS)

    job = launch([[0, 1]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    agent = job.agent(0)
    pause(agent)
    job[0].run(call)
    os.kill(agent, signal.SIGCONT)
    job[1].run(lambda comm: comm.barrier())
    # By the time that the agent answers this, it has told rank 0 too.
    job[1].run(lambda comm: comm.group([1]).barrier())
    assert job[0].run(lambda _: MEMORY.handle.wait().step) == 0


def test_an_agent_that_is_behind_in_every_scan_still_drops_a_hung_rank(launch):
    """Rank 2 never calls. Its host has the only other rank that does, so it can't be evicted."""
    job = launch([[0], [1, 2]], max_missing=1, patience="1s")
    agent = job.agent(2)
    job.start(step, [0, 1])

    def has_stuttered_to_the_end():
        pause(agent)
        time.sleep(0.4)
        os.kill(agent, signal.SIGCONT)
        return job[0].is_done()

    until(has_stuttered_to_the_end)
    assert [report.missing for report in job.results([0, 1])] == [[2], [2]]
