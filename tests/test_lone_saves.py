"""A save that only the first replica makes, or that the others come to after it has begun."""

import os
import signal
import warnings

import pytest
from harness import MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_checkpoints import PAIRS, before_each_file_operation, counter, saved_weights  # noqa: E402
from test_replica import die, started, started_warm  # noqa: E402

import driftsum  # noqa: E402


def with_no_wait(**options):
    """A `counter` whose writer doesn't wait for the other replicas to come."""
    from driftsum.torch import _checkpoint_roll_call

    _checkpoint_roll_call._ALONE_AFTER_S = 0
    return counter(**options)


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


@pytest.mark.xfail(strict=True, raises=driftsum.Timeout, reason="it waits for the first replica")
def test_a_replica_may_call_the_save_without_the_first(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        if replica.index == 1:
            replica.save_checkpoint(tmp_path)
        train(2)

    started_warm(launch, [[0], [1]], timeout=5).run(script)
