"""Ranks that are killed or stopped, and come back."""

import os
import signal
import time

import numpy as np
import pytest
import training
from harness import (
    HANG_SECONDS,
    MEMORY,
    assert_same_bits,
    check_sum,
    data,
    pause,
    step,
    until_stopped,
)
from training import assert_same_state, train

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
            time.sleep(0.02)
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


def fall_behind_and_rejoin(comm, size=1000):
    """Calls fail, and leave their arrays alone, until the rank rejoins. Returns its next step."""
    array = data(comm.rank, comm.step, size)
    before = array.copy()
    for call in (lambda: comm.all_reduce(array), comm.barrier):
        with pytest.raises(driftsum.FellBehind, match="rejoin"):
            call()
    assert_same_bits(array, before)
    comm.rejoin()
    return comm.step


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
    assert job[victim].run(lambda comm: (comm.step, comm.joined_late)) == (5, True)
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
def test_a_rank_that_was_stopped_falls_behind_and_is_let_back_in(launch, whole_host):
    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(step)
    wake = stop(job, 2, whole_host)
    missed = job.run(steps(10, 100_000), [0, 1, 3])[0]
    assert membership(missed) == [(number, [2]) for number in range(1, 11)]
    wake()
    assert job[2].run(lambda comm: fall_behind_and_rejoin(comm, 100_000)) == 11
    assert [membership(reports) for reports in job.run(until_whole(step))] == [[(11, [])]] * 4


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
def test_a_rank_that_was_stopped_gets_the_state_that_it_missed(launch, whole_host):
    job = launch(LAYOUT, replica_size=1, max_missing=1, patience="1s")
    job.run(training.start([None], sizes={None: 100_000}))
    job.run(training.iterate)
    wake = stop(job, 2, whole_host)
    job.run(train(11), [0, 1, 3])
    wake()
    job.run(training.until_whole)
    assert assert_same_state(job)[:11] == [[]] + [[2]] * 10


@pytest.mark.parametrize("rank", [1, 2], ids=["its host takes part", "alone on its host"])
def test_a_rank_that_wakes_in_a_call_does_not_act_on_old_news(launch, rank):
    def sleeper(comm):
        handle = comm.all_reduce_async(array := data(comm.rank, 1, 1000))
        os.kill(os.getpid(), signal.SIGSTOP)
        # Its agent had the whole input, and had answered long before the rank was dropped.
        check_sum(comm, array, handle.wait())
        return fall_behind_and_rejoin(comm)

    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(step)
    job[rank].start(sleeper)
    until_stopped(job[rank].process.pid)
    job.run(steps(30), [other for other in range(4) if other != rank])
    os.kill(job[rank].process.pid, signal.SIGCONT)
    assert job[rank].result() == 31
    assert membership(job.run(step)) == [(31, [])] * 4


@pytest.mark.parametrize(("rank", "missed"), [(1, 5), (2, 20)])
def test_a_stopped_rank_comes_back_while_the_others_run(launch, rank, missed):
    job = launch(LAYOUT, replica_size=1, max_missing=1, patience="1s")
    job.run(training.start())
    wake = stop(job, rank, whole_host=False)
    job.run(train(missed), [other for other in range(4) if other != rank])
    job.start(training.until_whole)
    wake()
    job.results()
    assert assert_same_state(job)[:missed] == [[rank]] * missed


def test_everyone_being_late_together_drops_nobody(launch):
    job = launch(LAYOUT, max_missing=1, patience="1s")
    job.run(step)
    time.sleep(2.5)
    assert [report.missing for report in job.run(step)] == [[]] * 4


def test_a_replacement_takes_300_mb_of_state_while_the_others_run(launch):
    job = launch([[0], [1], [2]], replica_size=1, max_missing=1, patience="30s")
    job.run(training.start(ballast_bytes=300 << 20))
    job.run(training.iterate)
    job[1].kill()
    job.start(training.until_whole, [0, 2])
    job.restart(1)
    job[1].run(training.start())
    job[1].start(training.until_whole)
    job.results()
    assert_same_state(job)


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
@pytest.mark.parametrize("die_before", [0, 1, 2, 3])
def test_all_do_again_the_iteration_in_which_they_were_stuck(launch, die_before, whole_host):
    job = launch(LAYOUT, replica_size=1)
    job.run(training.start(ballast_bytes=1 << 20))
    job.run(train(3))
    agent = job.agent(2)
    job.start(train(5), [0, 1, 3])
    job[2].start(train(5, die_before))
    job[2].process.wait(HANG_SECONDS)
    if whole_host:
        os.kill(agent, signal.SIGKILL)

    job.restart(2)
    job[2].run(training.start())
    job[2].start(train(5))
    assert job.results() == [5] * 4
    assert assert_same_state(job) == [[]] * 5
    assert job.run(training.loads) == [0, 0, 1, 0]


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
    [
        b"one buffer",
        [],
        [b"", np.float64(2), np.arange(6, dtype=">i2").reshape(2, 3).T],
        {"a": (np.zeros((0, 3)), None), 7: [1.5, "text", True, 1 << 70]},
    ],
    ids=["bytes", "nothing", "arrays", "nested"],
)
def test_load_gets_what_save_gave(launch, state):
    def iterate(comm):
        loaded, committed = [], comm.committed
        comm.share_state(lambda: state, loaded.append)
        while comm.committed == committed:
            with comm.iteration(lambda: None):
                comm.barrier()
        np.testing.assert_equal(loaded, [state] * comm.joined_late)
        assert repr(loaded) == repr([state] * comm.joined_late)

    job = launch([[0], [1], [2]], replica_size=1)
    job.run(iterate)
    job[2].kill()
    job.restart(2)
    job.run(iterate)
    assert job[2].run(lambda comm: comm.joined_late)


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


def test_a_newcomer_that_nobody_serves_says_why(launch):
    job = launch([[0], [1], [2]], replica_size=1)
    job.run(training.start(shares=False))
    job.run(training.iterate)
    job[2].kill()
    job.restart(2)
    job[2].run(training.start())
    job.start(training.iterate)
    job[2].error(driftsum.ConfigError, "share_state")
    job[2].kill()
    job.restart(2)
    job[2].run(training.start(shares=False))
    job[2].start(training.iterate)
    assert job.results() == [[]] * 3


@pytest.mark.parametrize("whole_host", [False, True], ids=["rank", "host"])
@pytest.mark.parametrize("replica_size", [None, 1], ids=["plain", "transactional"])
def test_only_a_transactional_group_outlives_its_last_rank(launch, replica_size, whole_host):
    job = launch([[0, 1], [2], [3], [4]], replica_size=replica_size, max_missing=2)
    start = training.start([[2], None])
    job[2].run(lambda comm: step(comm.group([2])))
    if replica_size:
        job.run(start)
        job.run(training.iterate)
    agent = job.agent(2)
    job[2].kill()
    if whole_host:
        os.kill(agent, signal.SIGKILL)
    job.run(training.iterate if replica_size else step, [0, 1, 3, 4])
    job.restart(2)
    if replica_size:
        job[2].run(start)
        job.run(training.until_whole)
        assert assert_same_state(job)[:2] == [[], [2]]
    else:
        job[2].start(lambda comm: step(comm.group([2])))
        assert job[2].error(driftsum.ConfigError, "replica_size").ranks == [2]
