"""What an `iteration` block promises its user, and the mistakes that it names."""

import contextlib
import os
import re
import resource
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import training
from harness import HANG_SECONDS, MEMORY, data, pause, step
from launching import run_on_hosts, run_together
from training import assert_same_state, train

import driftsum

LAYOUT = [[0, 1], [2], [3]]


def nothing():
    pass


def test_a_rank_knows_its_replica_and_an_attempt_its_members(launch):
    def rank(comm):
        updates = []
        with comm.iteration(lambda: updates.append(comm.committed)) as it:
            assert (it.number, it.committed, updates) == (0, False, [])
            steps = [comm.barrier().step for _ in range(2)]
        assert (it.committed, updates, steps) == (True, [1], [0, 1])
        assert (it.members, it.missing, it.replicas) == ([0, 1, 2, 3], [], [0, 1])
        return comm.replica_size, comm.replica, comm.shard, comm.joined_late, step(comm).step

    results = launch(LAYOUT, replica_size=2).run(rank)
    assert results == [(2, rank // 2, rank % 2, False, 0) for rank in range(4)]


def test_leaving_the_block_waits_for_calls_that_nobody_waited_for(launch):
    def rank(comm):
        arrays, seen = [np.ones(500_000), comm.empty(500_000, np.float64)], []
        arrays[1][:] = 1
        with comm.iteration(lambda: seen.extend(array.min() for array in arrays)):
            time.sleep(0.1 * comm.rank)
            for array in arrays:
                comm.all_reduce_async(array)
        return seen

    assert launch(LAYOUT, replica_size=1).run(rank) == [[4, 4]] * 4


@pytest.mark.parametrize("frozen_agent", [False, True])
def test_an_exception_aborts_and_no_call_touches_its_arrays_afterwards(launch, frozen_agent):
    def failing(comm):
        MEMORY.arrays = [np.ones(500_000), comm.empty(500_000, np.float64)]
        MEMORY.arrays[1][:] = 1
        with pytest.raises(KeyError), comm.iteration(pytest.fail):
            handles = [comm.all_reduce_async(array) for array in MEMORY.arrays]
            if frozen_agent:
                pause(comm.agent_pid)
            raise KeyError
        for array, handle in zip(MEMORY.arrays, handles, strict=True):
            array[:] = -100
            with pytest.raises(driftsum.Aborted):
                handle.wait()
        os.kill(comm.agent_pid, signal.SIGCONT)

    def other(comm):
        MEMORY.block = comm.iteration(pytest.fail).__enter__()

    def goes_on(comm):
        try:
            for _ in range(2):
                comm.all_reduce(array := np.ones(500_000))
                assert (array == 3).all()
            MEMORY.block.__exit__(None, None, None)
        except driftsum.Aborted as error:
            assert MEMORY.block.__exit__(type(error), error, None)
        return MEMORY.block.committed

    job = launch([[0], [1], [2]], replica_size=1)
    job.run(other, [1, 2])
    job[0].run(failing)
    assert job.run(goes_on, [1, 2]) == [False] * 2
    job.run(training.start())
    assert job.run(train(2)) == [2] * 3
    assert job[0].run(lambda _: all((array == -100).all() for array in MEMORY.arrays))


@pytest.mark.parametrize("end", ["abort", "rank", "host"])
def test_nothing_of_an_aborted_attempt_is_in_the_next(launch, end):
    def poison(comm):
        MEMORY.trainer.begin()
        for ranks in MEMORY.trainer.calls:
            MEMORY.trainer.groups[ranks].all_reduce_async(np.full(training.SIZE, np.nan, "f4"))
        # The calls above are with the agent by the time that this one is answered.
        comm.group([comm.rank]).barrier()

    job = launch(LAYOUT, replica_size=1)
    job.run(training.start())
    job.run(train(2))
    agent = job.agent(2)
    job.run(poison, [0, 2])
    if end != "abort":
        job[2].kill()
        if end == "host":
            os.kill(agent, signal.SIGKILL)
        job.restart(2)
        job[2].run(training.start())
    for rank in [0, 2] if end == "abort" else [0]:
        job[rank].run(lambda _: MEMORY.trainer.attempt.__exit__(KeyError, KeyError(), None))
    assert job.run(train(4)) == [4] * 4
    assert assert_same_state(job) == [[]] * 4


def test_a_late_thread_cannot_enter_a_later_attempt(launch):
    def rank(comm):
        with comm.iteration(nothing) as first:
            bound = first.bind(comm)
            bound.barrier()
        errors = []

        def late():
            with pytest.raises(driftsum.Aborted) as caught:
                bound.all_reduce(np.ones(3))
            errors.append(caught)

        with comm.iteration(nothing) as second:
            if comm.rank == 0:
                (thread := threading.Thread(target=late)).start()
                thread.join()
            comm.all_reduce(array := np.ones(5))
        return second.committed, array[0], len(errors)

    assert launch([[0], [1]], replica_size=1).run(rank) == [(True, 2, 1), (True, 2, 0)]


def test_a_call_outside_an_iteration_needs_a_commit_and_its_whole_group(launch):
    def after_an_abort(comm):
        with comm.iteration(pytest.fail):
            comm.barrier()
            raise driftsum.Aborted("on purpose")
        with pytest.raises(driftsum.Aborted, match="only follow a commit"):
            comm.barrier()

    def with_a_replica_out(comm):
        with pytest.raises(driftsum.Incomplete) as caught:
            comm.barrier()
        return caught.value.ranks, step(MEMORY.trainer.groups[0, 1]).missing

    job = launch(LAYOUT, replica_size=2, max_missing=2)
    start = training.start([None, [0, 1], [2, 3], [0, 2], [1, 3]])
    job.run(start)
    job.run(after_an_abort)
    job.run(training.iterate)
    job[3].kill()
    job.run(training.iterate, [0, 1])
    assert job.run(with_a_replica_out, [0, 1]) == [([2, 3], [])] * 2
    job.restart(3)
    job[3].run(start)
    job[3].start(step)
    job[3].error(driftsum.Incomplete)
    job.run(training.until_whole)
    job.run(step)


@pytest.mark.parametrize("culprit", ["load", "update"])
def test_a_rank_whose_state_is_half_changed_loads_again(launch, culprit):
    def fail_once(comm):
        def failing(*arguments):
            trainer.weights[:] = np.nan
            raise FloatingPointError

        trainer = MEMORY.trainer
        setattr(trainer, culprit, failing)
        comm.share_state(trainer.save, trainer.load)
        with pytest.raises(FloatingPointError):
            trainer.iterate()
        delattr(trainer, culprit)
        comm.share_state(trainer.save, trainer.load)
        return trainer.train(4)

    job = launch(LAYOUT, replica_size=1)
    job.run(training.start())
    job.run(train(2))
    if culprit == "load":
        job[1].kill()
        job.restart(1)
        job[1].run(training.start())
    job.start(train(4), [0, 2, 3])
    job[1].start(fail_once)
    assert job.results() == [4] * 4
    assert assert_same_state(job) == [[]] * 4
    assert job.run(training.loads) == [0, 1, 0, 0]


def test_entering_has_one_deadline_however_often_it_is_interrupted(launch):
    def fail_to_save_four_times(comm):
        def save():
            time.sleep(1)
            raise FloatingPointError

        trainer = MEMORY.trainer
        comm.share_state(save, trainer.load)
        for _ in range(4):
            with pytest.raises(FloatingPointError):
                trainer.iterate()
        comm.share_state(trainer.save, trainer.load)
        return trainer.train(3)

    def keep_trying(_):
        with pytest.raises(driftsum.Timeout):
            MEMORY.trainer.train(3)
        while True:
            with contextlib.suppress(driftsum.Timeout):
                return MEMORY.trainer.train(3)

    job = launch([[0, 1]], replica_size=1)
    job.run(training.start())
    job.run(train(2))
    job[1].kill()
    job.restart(1, timeout="3.5s")
    job[1].run(training.start())
    job[0].start(fail_to_save_four_times)
    job[1].start(keep_trying)
    assert job.results() == [3, 3] and assert_same_state(job) == [[]] * 3


def test_the_loss_of_every_copy_of_one_shard_is_told_to_all(launch):
    job = launch([[0], [1], [2], [3]], replica_size=2, max_missing=2)
    job.run(training.start())
    job.run(train(2))
    for rank in (1, 3):
        job[rank].kill()
    job.restart(1, 3)
    job.run(training.start(), [1, 3])
    job.start(training.iterate)
    for rank in job:
        rank.error(driftsum.StateLost, "checkpoint")


@pytest.mark.parametrize("fault", ["stopped", "restarted"])
def test_a_rank_that_is_out_when_the_job_ends_gets_closed(launch, fault):
    job = launch(LAYOUT, replica_size=1, max_missing=1, patience="1s", timeout="1h")
    job.run(training.start())
    job.run(train(2))
    job[1].pause() if fault == "stopped" else job[1].kill()
    job.run(train(4), [0, 2, 3])
    if fault == "restarted":
        job.restart(1)
        job[1].run(training.start())
    job.run(lambda comm: comm.close(), [0, 2, 3])
    job[1].resume()
    job[1].start(train(4))
    job[1].error(driftsum.Closed, "has finished")


def test_a_launcher_does_not_begin_again_when_every_rank_has_died():
    program = """if True:
        import os, driftsum
        comm = driftsum.init(replica_size=1)
        while True:
            with comm.iteration(lambda: None) as it:
                print(f"life {os.environ['DRIFTSUM_RESTARTS']} runs {it.number}")
            if comm.committed == 3:
                comm.barrier()
                os.kill(comm.agent_pid, 9)
                os.kill(os.getpid(), 9)
    """
    launcher = ["driftsum", "run", "-n1", "--restart", "--", "python", "-c", program]
    output = run_together(["sh", "-c", '! "$@"', "sh", *launcher])
    assert "the job's state is lost" in output and "life 1" not in output
    assert output.count("starting it again") == 1


@pytest.mark.parametrize("when", ["in the last iteration", "after it"])
def test_a_launcher_tells_a_rank_that_missed_the_end_from_one_that_failed_after_it(when):
    program = f"""if True:
        import os, time, driftsum
        if os.environ["DRIFTSUM_RESTARTS"] != "0":
            time.sleep(3600)
        with driftsum.init(replica_size=1, max_missing=1) as comm:
            while comm.committed < 3:
                with comm.iteration(lambda: None) as it:
                    assert (comm.rank, it.number, "{when}") != (2, 2, "in the last iteration")
            assert comm.rank != 2
    """
    command = [1, 1, 1], "python", "-c", program
    if when == "after it":
        with pytest.raises(AssertionError, match="rank 2: failed with exit code 1") as caught:
            run_on_hosts(*command, options=["--restart"])
        assert "was out" not in str(caught.value)
    else:
        assert "was out when the job finished" in run_on_hosts(*command, options=["--restart"])


def test_a_batch_that_always_fails_ends_the_job_with_its_cause(launch):
    def rank(comm):
        while True:
            try:
                with comm.iteration(nothing) as it:
                    if (comm.rank, it.number) == (2, 3):
                        raise ValueError("the batch is corrupt")
                    comm.barrier()
            except ValueError:
                pass

    job = launch(LAYOUT, replica_size=1)
    job.start(rank)
    for process in job:
        error = process.error(driftsum.TooManyAborts, "rank 2: ValueError: the batch is corrupt")
        assert error.ranks == [2] and "iteration 3" in str(error)


def test_calls_that_differ_abort_the_attempt_and_every_rank_hears_why(launch):
    def rank(comm):
        while True:
            with comm.iteration(pytest.fail):
                comm.all_reduce_async(np.ones(3 + comm.rank % 2))

    job = launch(LAYOUT, replica_size=1)
    job.start(rank)
    for process in job:
        process.error(driftsum.TooManyAborts, "all_reduce(4 float64")


def test_mistakes_in_one_rank_are_named(launch):
    def rank(comm):
        invalid = driftsum.InvalidArgument
        with pytest.raises(invalid, match="nested"), comm.iteration(pytest.fail):  # noqa: SIM117
            with comm.iteration(pytest.fail):
                pass
        with pytest.raises(invalid, match="function"):
            comm.iteration(None)
        with pytest.raises(invalid, match="two functions"):
            comm.share_state(bytes, None)
        with pytest.raises(invalid, match="no rejoin"):
            comm.rejoin()
        with comm.iteration(nothing) as it:
            pass
        with pytest.raises(invalid, match="one attempt"), it:
            pass
        with pytest.raises(invalid, match="can't make calls"), comm.iteration(comm.barrier):
            pass

    launch([[0]], replica_size=1).run(rank)


def test_a_plain_job_has_no_iterations(launch):
    job = launch([[0]])
    job[0].start(lambda comm: comm.iteration(nothing).__enter__())
    job[0].error(driftsum.ConfigError, "replica_size")


def test_a_state_that_is_no_buffer_is_named_on_the_donor(launch):
    def start(comm):
        training.Trainer(comm)
        comm.share_state(lambda: [object()], print)

    job = launch([[0], [1]], replica_size=1)
    job.run(start)
    job[1].kill()
    job.restart(1)
    job[1].run(start)
    job.start(training.iterate)
    job[0].error(driftsum.InvalidArgument, "save() gave a object")


@pytest.mark.parametrize(
    ("sizes", "kind", "words"),
    [
        ([3, 3, 3, 3], driftsum.ConfigError, "no whole number of replicas"),
        ([0, 0, 0, 0], driftsum.ConfigError, "no whole number of replicas"),
        ([2, 2, 1, 2], driftsum.Mismatch, "replica_size"),
        ([2, 2, 2, None], driftsum.Mismatch, "replica_size"),
    ],
)
def test_a_replica_size_that_cannot_work_fails_on_every_rank(launch, sizes, kind, words):
    job = launch(LAYOUT, init=False)
    for rank, size in zip(job, sizes, strict=True):
        rank.start_init(replica_size=size)
    for rank in job:
        rank.error(kind, words)


@pytest.mark.parametrize("kind", ["arrays", "bytes"])
def test_a_large_state_is_not_copied_by_the_donor_and_only_once_by_the_newcomer(launch, kind):
    available = int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]) << 10
    size = 1 << 30 if available > 16 << 30 else 1 << 29

    def peak():
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10

    def start(comm):
        block = data(comm.rank if comm.joined_late else 0, 0, 1 << 20, np.uint8).tobytes()
        if kind == "bytes":
            MEMORY.state = block * (size >> 20)
        else:
            MEMORY.state = [np.frombuffer(block, np.float32).copy() for _ in range(size >> 20)]
        comm.share_state(lambda: MEMORY.state, lambda state: setattr(MEMORY, "state", state))

    def heal(comm):
        before = peak()
        while comm.committed == 0:
            with comm.iteration(nothing):
                pass
        agent = Path(f"/proc/{comm.agent_pid}/status").read_text()
        return peak() - before, int(re.findall(r"VmHWM:\s*(\d+)", agent)[0]) << 10

    def is_right(_):
        block, state = data(0, 0, 1 << 20, np.uint8).tobytes(), MEMORY.state
        starts = range(0, len(state), 1 << 20)
        parts = (state[at : at + (1 << 20)] for at in starts) if kind == "bytes" else state
        return [bytes(part) == block for part in parts] == [True] * (size >> 20)

    job = launch([[0], [1]], replica_size=1, patience=HANG_SECONDS)
    job.run(start)
    job[1].kill()
    job.restart(1)
    job[1].run(start)
    (donor, donors_agent), (newcomer, newcomers_agent) = job.run(heal)
    assert max(donor, newcomer - size, donors_agent, newcomers_agent) < 200 << 20
    assert job.run(is_right) == [True] * 2


def test_an_error_in_a_block_names_the_iteration(launch):
    job = launch([[0], [1]], replica_size=1, patience="1h")
    job.run(training.start())
    job.run(train(5))

    def call_alone(comm):
        with comm.iteration(lambda: None):
            comm.barrier_async().wait(timeout=0.2)

    job[0].start(call_alone)
    assert job[0].error(driftsum.Timeout, "a call in iteration 5 timed out").step == 5
