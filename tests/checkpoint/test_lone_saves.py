"""Saves that only some replicas make, or that ranks come to at very different times."""

import os
import signal
import threading
import time
import warnings
from unittest import mock

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from saving import before_each_file_operation, counter, saved_weights, step  # noqa: E402
from torch_jobs import (  # noqa: E402
    PAIRS,
    die,
    started,
    started_warm,
)

import driftsum  # noqa: E402
from driftsum.torch._checkpoint import save  # noqa: E402


def patient(**options):
    """A `counter` whose later replicas never take the first for one that leaves the save out."""
    save._TURN_S = HANG_SECONDS
    return counter(**options)


def impatient(launch, layout, patience=5, **settings):
    """A job that may lose a replica. Each rank's `counter` is built before any has to wait."""
    job = started_warm(launch, layout, max_missing=1, patience=patience, **settings)
    job.run(lambda _: setattr(MEMORY, "counter", patient()))
    return job


def test_the_others_may_wait_in_a_barrier_and_join_a_later_save(launch, tmp_path):
    def script(_):
        def on_commit(commit):
            if replica.index == 0:
                assert replica.save_checkpoint(tmp_path)
            dist.barrier()
            seen.extend(saved_weights(tmp_path))
            dist.barrier()

        seen, (replica, train) = [], patient(on_commit=on_commit)
        train(3)
        has_written = replica.save_checkpoint(tmp_path / "last")
        seen.extend(saved_weights(tmp_path / "last"))
        MEMORY.comm.close()
        return seen, has_written

    results = started(launch, PAIRS, replica_size=2).run(script)
    assert results == [([1, 2, 3, 3], it) for it in (True, True, False, False)]


def test_a_replica_that_comes_after_the_writer_has_gone_on_learns_the_outcome(launch, tmp_path):
    """It does so though another rank is lost at the second save."""

    def script(_):
        replica, train = patient()
        doubts = []
        for count in (1, 2):
            train(count)
            if replica.index:
                until((tmp_path / f"returned {count}").exists)
            if count == 2:
                die(2)
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always")
                assert replica.save_checkpoint(tmp_path / "latest") == (replica.index == 0)
            doubts.append(any("can't confirm" in str(it.message) for it in caught))
            (tmp_path / f"returned {count}").touch()
        train(3)
        return doubts

    job = started(launch, max_missing=1)
    job.start(script)
    assert job.results([0, 1]) == [[False, False], [False, False]]
    assert saved_weights(tmp_path / "latest") == [2]


def test_a_late_replica_takes_over_from_a_writer_that_began_alone(launch, tmp_path):
    def script(_):
        def strike(_, path):
            if path.endswith(".distcp"):
                (tmp_path / "struck").touch()
                os.kill(os.getpid(), signal.SIGKILL)

        replica, train = patient()
        train(1)
        if replica.index == 0:
            before_each_file_operation(strike)
        else:
            until((tmp_path / "struck").exists)
        return replica.save_checkpoint(tmp_path / "latest")

    job = started(launch, [[0], [1]], max_missing=1)
    job.start(script)
    assert job[1].result() and saved_weights(tmp_path / "latest") == [1]


def test_a_replica_may_call_the_save_without_the_first(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        if replica.index == 1:
            replica.save_checkpoint(tmp_path)
        train(2)

    started(launch, [[0], [1]]).run(script)
    assert saved_weights(tmp_path) == [1]


def save_and_doubt(replica, folder):
    """Whether this rank has written, and whether it has warned that it can't confirm the save."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        has_written = replica.save_checkpoint(folder)
    return has_written, any("can't confirm" in str(it.message) for it in caught)


@pytest.mark.parametrize(("size", "are_late"), [(1, False), (1, True), (2, False)])
def test_a_lone_save_is_not_taken_for_the_next_one(launch, tmp_path, size, are_late):
    """The others come to theirs before the first replica begins its own, or after it is done."""

    def script(_):
        def on_commit(commit):
            if replica.index == 0:
                assert replica.save_checkpoint(tmp_path / "best")
            if are_late:
                dist.barrier()
            seen.append(save_and_doubt(replica, tmp_path / "latest"))
            assert saved_weights(tmp_path / "latest") == [replica.iteration]
            dist.barrier()

        seen, (replica, train) = [], patient(on_commit=on_commit)
        train(2)
        return seen

    results = started(launch, PAIRS if size == 2 else [[0], [1]], replica_size=size).run(script)
    assert results == [[(True, False)] * 2] * size + [[(False, False)] * 2] * size
    assert saved_weights(tmp_path / "best") == [2]


def test_a_save_after_a_lone_one_is_taken_over_from_a_lost_writer(launch, tmp_path):
    def script(_):
        def strike(_, path):
            if path.endswith(".distcp"):
                os.kill(os.getpid(), signal.SIGKILL)

        replica, train = counter()
        train(1)
        if replica.index == 0:
            replica.save_checkpoint(tmp_path / "best")
            before_each_file_operation(strike)
        return replica.save_checkpoint(tmp_path / "latest")

    job = started(launch, [[0], [1]], max_missing=1)
    job.start(script)
    assert job[1].result() and saved_weights(tmp_path / "latest") == [1]


def test_each_folder_is_written_if_replicas_name_different_ones(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        outcome = save_and_doubt(replica, tmp_path / f"of {replica.index}")
        train(2)
        return outcome, saved_weights(tmp_path / f"of {replica.index}")

    assert started(launch, [[0], [1]]).run(script) == [((True, False), [1])] * 2


def test_a_long_body_after_a_lone_save_costs_no_replica(launch, tmp_path):
    """Both replicas compute for longer than `patience`, so neither waits for the other."""
    patience = 3

    def script(_):
        replica, train = MEMORY.counter
        train(1)
        epoch = replica._attempts.epoch
        if replica.index == 0:
            replica.save_checkpoint(tmp_path)
        for _ in replica.iterations(2):
            assert replica.present == [0, 1] and replica._attempts.epoch == epoch
            (tmp_path / f"in body {replica.index}").touch()
            until((tmp_path / f"in body {1 - replica.index}").exists)
            deadline = time.monotonic() + 4 * patience
            while time.monotonic() < deadline:
                assert not replica.aborted, "a replica was dropped"
                time.sleep(0.05)
            step(replica._model)

    job = impatient(launch, [[0], [1]], patience)
    job.start(script)
    until(lambda: any(rank.is_done() for rank in job))
    for rank in sorted(job, key=lambda it: not it.is_done()):
        rank.result()


def test_a_save_by_all_may_follow_a_lone_one_from_the_same_line(launch, tmp_path):
    def script(_):
        replica, train = patient()
        train(1)
        names = ["best", "latest"] if replica.index == 0 else ["latest"]
        outcomes = [save_and_doubt(replica, tmp_path / name) for name in names]
        train(2)
        return outcomes[-1]

    assert started(launch, [[0], [1]]).run(script) == [(True, False), (False, False)]


def test_some_replicas_may_save_while_others_wait_in_a_barrier(launch, tmp_path):
    """As under `if local_rank == 0`. A save by all follows, with no iteration between."""

    def script(_):
        def on_commit(_):
            if replica.index in (0, 2):
                seen.append(save_and_doubt(replica, tmp_path / "some"))
            dist.barrier()
            assert saved_weights(tmp_path / "some") == [1]
            seen.append(save_and_doubt(replica, tmp_path / "all"))

        seen, (replica, train) = [], patient(on_commit=on_commit)
        train(1)
        dist.barrier()
        return seen

    first, second, third = started(launch, [[0, 1], [2]]).run(script)
    assert first == [(True, False)] * 2 and second == [(False, False)]
    assert third == [(False, False)] * 2
    assert saved_weights(tmp_path / "all") == [1]


def test_a_sharded_replica_writes_what_the_first_does_not_call_for(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        outcome = replica.index == 1 and save_and_doubt(replica, tmp_path)
        train(2)
        return outcome

    results = started(launch, PAIRS, replica_size=2).run(script)
    assert results == [False] * 2 + [(True, False)] * 2 and saved_weights(tmp_path) == [1]


def save_by_another_run(launch, folder, ahead_s):
    """Of iteration 9, with a clock that is so far ahead."""

    def script(_):
        (replica, train), now_ns = counter(), time.time_ns
        train(9)
        with mock.patch("time.time_ns", lambda: now_ns() + ahead_s * 10**9):
            assert replica.save_checkpoint(folder)

    started(launch, [[0]]).run(script)


@pytest.mark.parametrize("ahead_s", [0, 86400, -86400])
def test_an_earlier_runs_later_iteration_is_replaced_whatever_its_clock(launch, tmp_path, ahead_s):
    def script(_):
        replica, train = counter()
        train(1)
        return save_and_doubt(replica, tmp_path)

    save_by_another_run(launch, tmp_path, ahead_s)
    assert started(launch, [[0]]).run(script) == [(True, False)]
    assert saved_weights(tmp_path) == [1]


def test_a_save_that_only_a_clock_shows_to_be_earlier_is_not_deleted(launch, tmp_path):
    def save_at(count):
        replica, train = MEMORY.counter = getattr(MEMORY, "counter", None) or counter()
        train(count)
        assert replica.save_checkpoint(tmp_path) and replica.save_checkpoint(tmp_path)

    def load(_):
        (replica := counter()[0]).load_checkpoint(theirs)
        return replica.iteration, replica._model.weight.unique().tolist()

    save_by_another_run(launch, tmp_path, 0)
    (theirs,) = tmp_path.glob("save-9-*")
    (job := started(launch, [[0]])).run(lambda _: save_at(1))
    assert started(launch, [[0]]).run(load) == [(9, [9])]
    job.run(lambda _: save_at(2))
    assert not theirs.exists()


def test_short_reruns_leave_no_save_that_another_run_has_replaced(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        assert replica.save_checkpoint(tmp_path)

    save_by_another_run(launch, tmp_path, 0)
    for _ in range(2):
        started(launch, [[0]]).run(script)
    assert len(list(tmp_path.glob("save-*"))) == 1 and saved_weights(tmp_path) == [1]


@pytest.mark.parametrize("ahead_s", [0, 86400, -86400])
@pytest.mark.parametrize("has_saved", [False, True])
def test_another_runs_save_stays_until_this_job_commits_again(launch, tmp_path, has_saved, ahead_s):
    """It may be the same job's, which has formed again without this writer."""

    def begin(_):
        replica, train = MEMORY.counter = counter()
        train(1)
        assert not has_saved or replica.save_checkpoint(tmp_path)
        train(2)

    def save_at(count):
        replica, train = MEMORY.counter
        if count > replica.iteration:
            train(count)
        return *save_and_doubt(replica, tmp_path), saved_weights(tmp_path)

    (job := started(launch, [[0]])).run(begin)
    save_by_another_run(launch, tmp_path, ahead_s)
    assert job.run(lambda _: save_at(2)) == [(False, True, [9])]
    assert job.run(lambda _: save_at(3)) == [(True, False, [3])]


@pytest.mark.parametrize("savers", [[0], [1], [0, 1]], ids=str)
def test_any_replicas_may_save_in_a_body(launch, tmp_path, savers):
    def script(_):
        def body(_):
            for name in ["best", "latest"] * (replica.index in savers):
                assert not save_and_doubt(replica, tmp_path / name)[1]
            step(replica._model)

        replica, train = counter()
        train(1)
        replica.run(2, body)
        return replica._model.weight.unique().tolist()

    assert started(launch, [[0], [1]]).run(script) == [[2], [2]]
    assert saved_weights(tmp_path / "best") == saved_weights(tmp_path / "latest") == [1]


@pytest.mark.parametrize("layout", [[[0, 1]], PAIRS])
def test_a_save_by_part_of_a_replica_is_refused_and_the_state_stays(launch, tmp_path, layout):
    def script(_):
        replica, train = patient()
        train(1)
        if MEMORY.comm.shard == 0:
            at_once = mock.patch.multiple(save, _ARRIVAL_SHARE=0, _TURN_S=0)
            with at_once, pytest.raises(driftsum.ConfigError, match="All ranks of a replica"):
                replica.save_checkpoint(tmp_path)
        train(2)
        replica.save_checkpoint(tmp_path)
        dist.barrier()

    started(launch, layout, replica_size=2).run(script)
    assert saved_weights(tmp_path) == [2]


@pytest.mark.parametrize("is_by_all", [True, False])
def test_a_writer_that_began_alone_and_hangs_costs_only_its_replica(launch, tmp_path, is_by_all):
    """The other replica comes to the save while it hangs, or waits for it in the next iteration."""

    def script(_):
        def hang(_, path):
            if path.endswith(".distcp"):
                (tmp_path / "struck").touch()
                threading.Event().wait()

        replica, train = MEMORY.counter
        train(1)
        if replica.index == 0:
            before_each_file_operation(hang)
            return replica.save_checkpoint(tmp_path / "latest")
        until((tmp_path / "struck").exists)
        if is_by_all:
            assert replica.save_checkpoint(tmp_path / "latest")
            assert saved_weights(tmp_path / "latest") == [1]
        train(2)
        return replica.present

    timeout = 12 if is_by_all else 24
    job = impatient(launch, [[0], [1]], timeout=timeout)
    job.start(script)
    assert job[1].result() == [1]


def test_a_replica_may_save_while_the_first_waits_where_no_agent_sees_it(launch, tmp_path):
    """A file stands for another library's barrier, or for a message."""

    def script(_):
        replica, train = counter()
        train(1)
        if replica.index == 1:
            replica.save_checkpoint(tmp_path / "latest")
            (tmp_path / "returned").touch()
        until((tmp_path / "returned").exists)

    job = started_warm(launch, [[0], [1]], timeout=12)
    job.start(script)
    job[1].result()


def test_no_rank_returns_early_from_a_save_to_which_the_first_replica_is_late(launch, tmp_path):
    """The second writes meanwhile. The first reports that checkpoint, and leaves it as it is."""

    def script(_):
        replica, train = counter()
        train(1)
        replica.save_checkpoint(folder := tmp_path / "latest")
        train(2)
        if replica.index == 0:
            until((tmp_path / "returned 2").exists)
        outcome = save_and_doubt(replica, folder)
        (tmp_path / f"returned {replica.index}").touch()
        replica.load_checkpoint(folder)
        return *outcome, replica.iteration

    first, *others = started(launch, [[0, 1], [2]]).run(script)
    assert first == (True, False, 2) and [it[1:] for it in others] == [(False, 2)] * 2


@pytest.mark.parametrize(("size", "late"), [(1, 0), (1, 1), (2, 0), (2, 1)])
def test_a_very_late_rank_with_an_asynchronous_call_is_not_refused(launch, tmp_path, size, late):
    """The ranks start that on different sides of a save, which one comes to after over half of
    `timeout`."""

    def script(_):
        def body(_):
            if dist.get_rank() == late:
                call = metrics.all_reduce_async(np.ones(1))
                time.sleep(timeout / 2 + 1)
            doubts.append(save_and_doubt(replica, tmp_path)[1])
            if dist.get_rank() != late:
                call = metrics.all_reduce_async(np.ones(1))
            call.wait()
            step(replica._model)

        (replica, train), metrics, doubts = counter(), MEMORY.comm.group([0, 1], name="metrics"), []
        train(1)
        replica.run(2, body)
        return doubts

    timeout = 30
    job = started_warm(launch, [[0], [1]], replica_size=size, timeout=timeout)
    assert job.run(script) == [[False]] * 2 and saved_weights(tmp_path) == [1]


@pytest.mark.parametrize("late", [0, 2])
def test_a_very_late_rank_costs_a_body_no_checkpoint(launch, tmp_path, late):
    """The save comes after the body's gradients, and one with nobody late follows it."""

    def script(_):
        def body(_):
            step(replica._model)
            if replica.index == late:
                call = metrics.all_reduce_async(np.ones(1))
                until((tmp_path / "returned").exists)
            outcomes.append(save_and_doubt(replica, tmp_path / "first"))
            (tmp_path / "returned").touch()
            (call if replica.index == late else metrics.all_reduce_async(np.ones(1))).wait()
            save._TURN_S = HANG_SECONDS
            outcomes.append(save_and_doubt(replica, tmp_path / "second"))

        (replica, train), metrics = counter(), MEMORY.comm.group(range(3), name="metrics")
        train(1)
        outcomes = []
        replica.run(2, body)
        train(3)
        return outcomes

    first, *others = started(launch, [[0, 1], [2]]).run(script)
    assert first == [(True, False)] * 2 and [it[1] for it in others] == [(False, False)] * 2
    assert saved_weights(tmp_path / "first") == saved_weights(tmp_path / "second") == [1]


def test_a_replica_saves_though_another_is_lost_between_its_ranks_calls(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        if replica.index == 2:
            threading.Event().wait()
        if dist.get_rank() == 3:
            with pytest.raises(driftsum.Incomplete):
                MEMORY.comm.group([3, 4]).barrier()
        if replica.index == 1:
            assert save_and_doubt(replica, tmp_path) == (True, False)
        MEMORY.comm.group(range(4), name="the rest").barrier()

    job = started(launch, [[0, 1, 2, 3, 4, 5]], replica_size=2, max_missing=2)
    job.start(script)
    until(lambda: list(tmp_path.glob("*.ticket")))
    job[4].kill()
    job.results(range(4))
    assert saved_weights(tmp_path) == [1]


def test_a_rank_that_is_idle_holds_no_save_up(launch, tmp_path):
    def script(_):
        replica, train = MEMORY.counter
        train(1)
        if replica.index < 2:
            return replica.save_checkpoint(tmp_path)

    assert impatient(launch, [[0], [1], [2]]).run(script) == [True, False, None]


def test_a_replica_whose_rank_is_killed_before_the_save_leaves_it_to_the_next(launch, tmp_path):
    def script(_):
        replica, train = patient()
        train(1)
        if dist.get_rank() == 1:
            until(lambda: list(tmp_path.glob("*.ticket")))
            die(1)
        return replica.save_checkpoint(tmp_path)

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    job.start(script)
    assert job.results([0, 2, 3])[1:] == [True, True] and saved_weights(tmp_path) == [1]


def test_a_rank_that_hangs_before_the_save_costs_only_its_replica(launch, tmp_path):
    def script(_):
        replica, train = MEMORY.counter
        train(1)
        if dist.get_rank() == 1:
            threading.Event().wait()
        has_written = replica.save_checkpoint(tmp_path)
        train(2)
        return has_written, replica.present

    job = started_warm(launch, PAIRS, replica_size=2, max_missing=2, patience=10)
    job.run(lambda _: setattr(MEMORY, "counter", counter()))
    job.start(script)
    assert job.results([2, 3]) == [(True, [1])] * 2 and saved_weights(tmp_path) == [1]


def test_a_slow_lone_save_is_not_taken_for_a_hang(launch, tmp_path):
    def script(_):
        replica, train = MEMORY.counter
        train(1)
        if replica.index == 0:
            before_each_file_operation(
                lambda _, path: path.endswith("here-0.draft") and time.sleep(4)
            )
            assert replica.save_checkpoint(tmp_path)
        train(2)
        return replica.present

    job = impatient(launch, [[0], [1]])
    assert job.run(script) == [[0, 1]] * 2


def test_a_frameworks_own_save_is_taken_over_from_a_lost_writer(launch):
    """`driftsum.torch.titan` has its replicas take turns in this way."""

    def script(_):
        (replica, train), writers = counter(), []
        train(1)
        write = lambda _: die(0) or writers.append(replica.index) or True  # noqa: E731
        return replica._saving.turns.take(replica.present, lambda: True, write), writers

    job = started(launch, max_missing=1)
    job.start(script)
    assert job.results([1, 2]) == [(True, [1]), (True, [])]


@pytest.mark.parametrize("healthy", [2, None])
def test_a_frameworks_own_save_is_taken_over_from_writers_that_fail(launch, healthy):
    def script(_):
        (replica, train), writers = counter(), []
        train(1)
        write = lambda _: writers.append(replica.index) or replica.index == healthy  # noqa: E731
        return replica._saving.turns.take(replica.present, lambda: True, write), writers

    job = started(launch, max_missing=1)
    assert job.run(script) == [(healthy is not None, [it]) for it in range(3)]
