"""A save that only the first replica makes, or that the others come to after it has begun."""

import os
import signal
import threading
import time
import warnings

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


def with_no_wait(**options):
    """A `counter` whose writer doesn't wait for the other replicas to come."""
    from driftsum.torch._checkpoint import roll_call as _checkpoint_roll_call

    _checkpoint_roll_call._ALONE_AFTER_S = 0
    return counter(**options)


def impatient(launch, layout, patience=5, **settings):
    """A job that may lose a replica. Each rank's `counter` is built before any has to wait."""
    job = started_warm(launch, layout, max_missing=1, patience=patience, **settings)
    job.run(lambda _: setattr(MEMORY, "counter", with_no_wait()))
    return job


def test_the_others_may_wait_in_a_barrier_and_join_a_later_save(launch, tmp_path):
    def script(_):
        def on_commit(commit):
            if replica.index == 0:
                assert replica.save_checkpoint(tmp_path)
            dist.barrier()
            seen.extend(saved_weights(tmp_path))
            dist.barrier()

        seen, (replica, train) = [], with_no_wait(on_commit=on_commit)
        train(3)
        has_written = replica.save_checkpoint(tmp_path / "last")
        seen.extend(saved_weights(tmp_path / "last"))
        MEMORY.comm.close()
        return seen, has_written

    results = started(launch, PAIRS, replica_size=2).run(script)
    assert results == [([1, 2, 3, 3], it) for it in (True, True, False, False)]


def test_a_replica_that_comes_after_the_writer_has_gone_on_learns_the_outcome(launch, tmp_path):
    """Another rank is lost before the second save is answered, so its outcome stays unknown."""

    def script(_):
        replica, train = with_no_wait()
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
    assert job.results([0, 1]) == [[False, False], [False, True]]
    assert saved_weights(tmp_path / "latest") == [2]


def test_a_late_replica_takes_over_from_a_writer_that_began_alone(launch, tmp_path):
    def script(_):
        def strike(_, path):
            if path.endswith(".distcp"):
                (tmp_path / "struck").touch()
                os.kill(os.getpid(), signal.SIGKILL)

        replica, train = with_no_wait()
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


def set_wait(seconds):
    from driftsum.torch._checkpoint import roll_call as _checkpoint_roll_call

    _checkpoint_roll_call._ALONE_AFTER_S = seconds


@pytest.mark.parametrize(("size", "are_late"), [(1, False), (1, True), (2, False)])
def test_a_lone_save_is_not_taken_for_the_next_one(launch, tmp_path, size, are_late):
    """The others come to theirs before the first replica begins its own, or after it is done."""

    def script(_):
        def on_commit(commit):
            if replica.index == 0:
                set_wait(0 if are_late else HANG_SECONDS)
                assert replica.save_checkpoint(tmp_path / "best")
            if are_late:
                dist.barrier()
            set_wait(HANG_SECONDS)
            seen.append(save_and_doubt(replica, tmp_path / "latest"))
            assert saved_weights(tmp_path / "latest") == [replica.iteration]
            dist.barrier()

        seen, (replica, train) = [], counter(on_commit=on_commit)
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

        set_wait(HANG_SECONDS)
        replica, train = counter()
        train(1)
        if replica.index == 0:
            replica.save_checkpoint(tmp_path / "best")
            before_each_file_operation(strike)
        return replica.save_checkpoint(tmp_path / "latest")

    job = started(launch, [[0], [1]], max_missing=1)
    job.start(script)
    assert job[1].result() and saved_weights(tmp_path / "latest") == [1]


def test_a_replica_that_names_another_folder_than_the_writer_is_warned(launch, tmp_path):
    """Nothing is written there. It must not wait for long for a further save, which never comes."""

    def script(_):
        replica, train = counter()
        train(1)
        outcomes = [save_and_doubt(replica, tmp_path / f"of {replica.index}")]
        set_wait(0)
        for _ in range(2):
            if replica.index == 0:
                outcomes.append(save_and_doubt(replica, tmp_path / "first"))
            else:
                outcomes.append(save_and_doubt(replica, tmp_path / "other"))
        train(2)
        return outcomes

    results = started(launch, [[0], [1]]).run(script)
    assert results == [[(True, False)] * 3, [(False, True)] * 3]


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
        replica, train = with_no_wait()
        train(1)
        set_wait(HANG_SECONDS if replica.index else 0)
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
            set_wait(HANG_SECONDS)
            seen.append(save_and_doubt(replica, tmp_path / "all"))

        seen, (replica, train) = [], with_no_wait(on_commit=on_commit)
        train(1)
        dist.barrier()
        return seen

    first, second, third = started(launch, [[0, 1], [2]]).run(script)
    assert first == [(True, False)] * 2 and second == [(False, False)]
    # It writes too if its host has heard of the barrier, but not yet of the first replica's save.
    assert third[0] in [(False, True), (True, False)] and third[1] == (False, False)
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


def test_a_lone_save_gives_up_on_a_folder_that_holds_a_later_iteration(launch, tmp_path):
    def script(_):
        replica, train = with_no_wait()
        if replica.index == 0:
            (tmp_path / f"save-9-{'0' * 16}").mkdir()
        train(1)
        outcome = replica.index == 0 and save_and_doubt(replica, tmp_path)
        train(2)
        return outcome

    assert started(launch, [[0], [1]]).run(script) == [(False, True), False]
    assert [it.name for it in tmp_path.iterdir()] == [f"save-9-{'0' * 16}"]


def refuse_at_once():
    from driftsum.torch._checkpoint import roll_call as _checkpoint_roll_call

    _checkpoint_roll_call._REFUSES_AFTER = 0


def test_a_lone_save_in_a_body_is_refused_and_the_state_stays(launch, tmp_path):
    def script(_):
        def body(_):
            if replica.index == 0:
                replica.save_checkpoint(tmp_path)
            step(replica._model)

        replica, train = counter()
        train(1)
        if replica.index == 0:
            with pytest.raises(driftsum.ConfigError, match=r"ranks \[1\] .* In a body"):
                replica.run(2, body)
        train(2)
        # With all ranks it works.
        replica.run(3, lambda _: (replica.save_checkpoint(tmp_path), step(replica._model)))
        return replica._model.weight.unique().tolist()

    assert started(launch, [[0], [1]]).run(script) == [[3], [3]]
    assert saved_weights(tmp_path) == [2]


@pytest.mark.parametrize("layout", [[[0, 1]], PAIRS])
def test_a_save_by_part_of_a_replica_is_refused_and_the_state_stays(launch, tmp_path, layout):
    def script(_):
        replica, train = with_no_wait()
        train(1)
        refuse_at_once()
        if MEMORY.comm.shard == 0:
            with pytest.raises(driftsum.ConfigError, match="All ranks of a replica"):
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


def test_a_rank_that_holds_up_a_save_is_dropped_though_the_writer_has_gone_on(launch, tmp_path):
    """The second replica still waits for the roll call, from which the first has withdrawn."""

    def script(_):
        replica, train = MEMORY.counter
        train(1)
        if replica.index < 2:
            return replica.save_checkpoint(tmp_path)

    assert impatient(launch, [[0], [1], [2]]).run(script) == [True, False, None]
