"""Ranks that are killed or stopped, and come back."""

import hashlib
import os
import signal
import time

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, assert_same_bits, check_sum, data, pause, step

import driftsum

LAYOUT = [[0, 1], [2], [3]]


def steps(count, size=1000):
    return lambda comm: [step(comm, size) for _ in range(count)]


def until_whole(one_step):
    """Every rank sees the same reports, so all stop after the same step."""

    def rank(comm):
        deadline, reports = time.monotonic() + HANG_SECONDS, [one_step(comm)]
        while reports[-1].missing:
            assert time.monotonic() < deadline, "somebody never came back"
            time.sleep(0 if comm.lag else 0.02)
            reports.append(one_step(comm))
        return reports

    return rank


def membership(reports):
    return [(report.step, report.missing) for report in reports]


def stop(job, rank, whole_host):
    """Returns what undoes it."""
    pids = [job[rank].process.pid, *([job.agent(rank)] if whole_host else [])]
    for pid in pids:
        pause(pid)
    return lambda: [os.kill(pid, signal.SIGCONT) for pid in pids]


class Trainer:
    """State that every iteration changes, by three calls in two groups."""

    def __init__(self, comm, ballast_bytes=0):
        self.comm, self.group = comm, None
        self.weights, self.count = np.zeros((10, 100), np.float32), 0
        self.ballast = data(0, 0, ballast_bytes // 8, np.uint64)
        comm.rejoin(self.load)
        comm.share_state(lambda: [self.weights, str(self.count).encode(), self.ballast])
        # Made after the state came, so it has to start where the snapshot says.
        self.group = comm.group(range(comm.world_size))
        MEMORY.trainer = self

    def load(self, buffers):
        self.weights, count, self.ballast = buffers
        self.count = int(count)

    def iterate(self, die_before=None, repeated=0):
        assert (self.comm.step, self.group.step) == (2 * self.count, self.count)
        total, missing = np.zeros(1000, np.float32), set()
        with self.comm.iteration():
            skip = self.comm.lag > 0
            for number, group in enumerate([self.comm, self.group, self.comm]):
                if number == die_before:
                    os.kill(os.getpid(), signal.SIGKILL)
                unused = skip or number < repeated
                array = data(group.rank, group.step, 1000) * np.float32(np.nan if unused else 1)
                report = group.all_reduce(array)
                check_sum(group, array, report, number < repeated)
                total, missing = total + array, missing | set(report.missing)
        self.weights += total.reshape(10, 100)
        self.count += 1
        return driftsum.Report(self.count, sorted(missing), True, self.comm.world_size)

    def digest(self):
        return self.count, hashlib.sha1(self.weights).digest(), hashlib.sha1(self.ballast).digest()


def new_trainer(ballast_bytes=0):
    return lambda comm: Trainer(comm, ballast_bytes).count


def iterate(_):
    return MEMORY.trainer.iterate()


def assert_same_state(job):
    assert len(set(job.run(lambda _: MEMORY.trainer.digest()))) == 1


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
@pytest.mark.parametrize("victim", [0, 2])
def test_survivors_go_on_and_a_replacement_joins(launch, victim, whole_host):
    job = launch([[0], [1, 3], [2]], max_missing=1)
    others = [rank for rank in range(4) if rank != victim]
    job.run(steps(2))
    agent = job.agent(victim)
    job.start(steps(3, 500_000), others)
    job[victim].kill()
    if whole_host:
        os.kill(agent, signal.SIGKILL)
    for reports in job.results(others):
        assert membership(reports) == [(number, [victim]) for number in (2, 3, 4)]

    job.restart(victim)
    assert job[victim].run(lambda comm: (comm.step, comm.lag, comm.founder)) == (5, 0, False)
    assert len({str(membership(reports)) for reports in job.run(until_whole(step))}) == 1


def test_beyond_the_limit_calls_wait_then_fail_and_a_replacement_completes_them(launch):
    def call(comm):
        MEMORY.array = data(comm.rank, 1, 1000)
        with pytest.raises(driftsum.TooManyMissing, match=r"step 1 .* rank 1") as caught:
            comm.all_reduce(MEMORY.array)
        assert_same_bits(MEMORY.array, data(comm.rank, 1, 1000))
        MEMORY.handle = caught.value.handle

    job = launch(LAYOUT, timeout="4s")
    job.run(step)
    job[1].kill()
    job.run(call, [0, 2, 3])
    job.restart(1)
    assert job[1].run(step).missing == []
    job.run(lambda comm: check_sum(comm, MEMORY.array, MEMORY.handle.wait()), [0, 2, 3])


def test_without_a_quorum_calls_fail(launch):
    job = launch([[0], [1]], max_missing=1, patience="500ms", timeout="5s")
    stop(job, 1, whole_host=True)
    job[0].start(step)
    assert job[0].error(driftsum.NoQuorum).ranks == [1]


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
def test_a_rank_that_was_stopped_gets_the_steps_it_missed_and_is_let_back_in(launch, whole_host):
    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(step)
    wake = stop(job, 2, whole_host)
    missed = job.run(steps(10, 100_000), [0, 1, 3])[0]
    assert membership(missed) == [(number, [2]) for number in range(1, 11)]
    wake()
    assert membership(job[2].run(steps(10, 100_000))) == membership(missed)
    assert len({str(membership(reports)) for reports in job.run(until_whole(step))}) == 1


@pytest.mark.parametrize("rank", [1, 2], ids=["its host takes part", "alone on its host"])
def test_a_rank_that_wakes_in_a_call_does_not_apply_on_old_news(launch, rank):
    def sleeper(comm):
        handle = comm.all_reduce_async(data(comm.rank, 1, 1000))
        os.kill(os.getpid(), signal.SIGSTOP)
        handle.wait()
        step(comm)
        time.sleep(0.5)
        return comm.lag

    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(step)
    job[rank].start(sleeper)
    job.run(steps(30), [other for other in range(4) if other != rank])
    os.kill(job[rank].process.pid, signal.SIGCONT)
    assert job[rank].result() == 28


def test_a_rank_catches_up_with_iterations_while_the_others_run(launch):
    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(new_trainer())
    wake = stop(job, 1, whole_host=False)
    job.run(lambda comm: [iterate(comm) for _ in range(5)], [0, 2, 3])
    job.start(until_whole(iterate))
    wake()
    job.results()
    assert_same_state(job)


def test_everyone_being_late_together_drops_nobody(launch):
    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(step)
    time.sleep(2.5)
    assert [report.missing for report in job.run(step)] == [[]] * 4


def test_a_rank_that_is_further_behind_than_the_history_must_rejoin(launch):
    def behind(comm):
        for _ in range(2):
            with pytest.raises(driftsum.FellBehind, match="rejoin"):
                iterate(comm)
            MEMORY.trainer.iterate = lambda: comm.barrier()
        del MEMORY.trainer.iterate
        comm.rejoin(MEMORY.trainer.load)
        return until_whole(iterate)(comm)

    job = launch(LAYOUT, max_missing=1, patience="1s", history=20_000)
    job.run(new_trainer())
    wake = stop(job, 2, whole_host=False)
    job.run(lambda comm: [iterate(comm) for _ in range(20)], [0, 1, 3])
    job.start(until_whole(iterate), [0, 1, 3])
    wake()
    job[2].start(behind)
    job.results()
    assert_same_state(job)


def test_a_replacement_takes_300_mb_of_state_while_the_others_run(launch):
    job = launch([[0], [1], [2]], max_missing=1, patience="30s")
    job.run(new_trainer(300 << 20))
    job.run(iterate)
    job[1].kill()
    job.start(until_whole(iterate), [0, 2])
    job.restart(1)
    assert job[1].run(new_trainer()) > 0
    job[1].start(until_whole(iterate))
    job.results()
    assert_same_state(job)


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
@pytest.mark.parametrize("die_before", [0, 1, 2])
def test_a_replacement_finishes_the_iteration_in_which_all_are_stuck(
    launch, die_before, whole_host
):
    job = launch(LAYOUT)
    job.run(new_trainer(1 << 20))
    job.run(lambda comm: [iterate(comm) for _ in range(3)])
    agent = job.agent(2)
    job.start(lambda comm: [iterate(comm).missing for _ in range(2)], [0, 1, 3])
    job[2].start(lambda _: MEMORY.trainer.iterate(die_before))
    job[2].process.wait(HANG_SECONDS)
    if whole_host:
        os.kill(agent, signal.SIGKILL)

    job.restart(2)
    assert job[2].run(new_trainer()) == 3
    job[2].start(lambda _: [MEMORY.trainer.iterate(repeated=n).missing for n in (die_before, 0)])
    assert job.results() == [[[], []]] * 4
    assert_same_state(job)


def test_rejoin_gives_up_unfinished_calls(launch):
    def rank(comm):
        array = comm.empty(100_000)
        handle = comm.all_reduce_async(array)
        comm.rejoin()
        with pytest.raises(driftsum.Closed, match="rejoin"):
            handle.wait()
        array[:] = np.nan
        return comm.step

    job = launch(LAYOUT)
    job.run(step)
    assert job[1].run(rank) == 1
    assert [it.missing for it in job.run(lambda comm: step(comm, 100_000))] == [[]] * 4


@pytest.mark.parametrize(
    "state",
    [b"one buffer", [], [b"", np.float64(2), np.arange(6, dtype=">i2").reshape(2, 3).T]],
    ids=["bytes", "nothing", "arrays"],
)
def test_load_gets_what_save_gave(launch, state):
    def newcomer(comm):
        loaded = []
        comm.rejoin(loaded.append)
        step(comm)
        return loaded

    job = launch([[0], [1], [2]])
    job.run(lambda comm: comm.share_state(lambda: state))
    job.run(step)
    job.start(step, [0, 1])
    np.testing.assert_equal(job[2].run(newcomer), [state])


def test_a_host_that_the_job_cannot_admit_yet_times_out_and_may_try_again(launch):
    job = launch([[0], [1], [2]], max_missing=1, timeout="4s")
    job.run(step)
    agent = job.agent(2)
    wake = stop(job, 1, whole_host=True)
    os.kill(agent, signal.SIGKILL)
    job[2].start(step)
    job[2].error(driftsum.AgentLost)
    job[2].start(lambda comm: comm.rejoin())
    job[2].error(driftsum.Timeout, "has not admitted")
    wake()
    job[2].run(lambda comm: comm.rejoin())
    job.run(until_whole(step))


def test_a_rejoin_that_nobody_serves_says_why(launch):
    job = launch([[0], [1], [2]], timeout="3s")
    job.run(step)
    job[2].start(lambda comm: comm.rejoin(print))
    job[2].error(driftsum.Timeout, "share_state")
    job[2].run(lambda comm: comm.rejoin())
    job.run(step)


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
def test_a_group_ends_with_its_last_host_but_not_with_its_last_rank(launch, whole_host):
    job = launch([[0, 1], [2], [3], [4]], max_missing=2)
    job[2].run(lambda comm: step(comm.group([2])))
    agent = job.agent(2)
    job[2].kill()
    if whole_host:
        os.kill(agent, signal.SIGKILL)
    job.run(step, [0, 1, 3, 4])
    job.restart(2)
    job[2].start(lambda comm: step(comm.group([2])))
    if whole_host:
        assert job[2].error(driftsum.GroupLost).ranks == [2]
    else:
        assert job[2].result().step == 1
