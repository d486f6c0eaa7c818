"""Saves whose ranks may wait for each other in vain, and right ones that only look like those."""

import threading
import time

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from saving import counter, saved_weights, step  # noqa: E402
from test_lone_saves import refuse_at_once, save_and_doubt, set_wait, with_no_wait  # noqa: E402
from torch_jobs import started, started_warm  # noqa: E402

import driftsum  # noqa: E402


def touch_when_deserted(path):
    """That is once the agent has told this rank that its roll call waits in vain."""
    from driftsum.torch._checkpoint.roll_call import _Deserted

    def note(error, *arguments, **options):
        driftsum.Error.__init__(error, *arguments, **options)
        path.touch()

    _Deserted.__init__ = note


def test_a_save_by_all_may_follow_a_lone_one_that_was_given_up(launch, tmp_path):
    """As in a run that has resumed from its latest checkpoint, and whose best is a later one."""

    def script(_):
        replica, train = with_no_wait()
        train(1)
        if replica.index == 0:
            (tmp_path / "best" / f"save-9-{'0' * 16}").mkdir(parents=True)
            assert save_and_doubt(replica, tmp_path / "best") == (False, True)
        dist.barrier()
        set_wait(HANG_SECONDS)
        outcome = save_and_doubt(replica, tmp_path / "latest")
        train(2)
        return outcome

    assert started(launch, [[0], [1]]).run(script) == [(True, False), (False, False)]
    assert saved_weights(tmp_path / "latest") == [1]


@pytest.mark.parametrize("size", [1, 2])
def test_a_late_rank_with_an_asynchronous_call_is_not_refused(launch, tmp_path, size):
    """The ranks start it on different sides of the save: in a body, or within one replica."""

    def script(_):
        def save():
            if dist.get_rank() == 1:
                call = metrics.all_reduce_async(np.ones(1))
                until((tmp_path / "deserted").exists)
                replica.save_checkpoint(tmp_path / "latest")
            else:
                touch_when_deserted(tmp_path / "deserted")
                replica.save_checkpoint(tmp_path / "latest")
                call = metrics.all_reduce_async(np.ones(1))
            call.wait()

        (replica, train), metrics = counter(), MEMORY.comm.group([0, 1], name="metrics")
        train(1)
        if size == 1:
            replica.run(2, lambda _: (save(), step(replica._model)))
        else:
            save()

    started(launch, [[0], [1]], replica_size=size).run(script)
    assert saved_weights(tmp_path / "latest") == [1]


def test_a_replica_whose_ranks_see_a_loss_and_a_desertion_goes_one_way(launch, tmp_path):
    """Only the second replica saves. The third is lost between the calls of its two ranks."""

    def script(_):
        replica, train = counter()
        train(1)
        rank = dist.get_rank()
        if rank == 2:
            touch_when_deserted(tmp_path / "deserted")
        if rank > 3:
            threading.Event().wait()
        if rank == 3:
            with pytest.raises(driftsum.Incomplete):
                MEMORY.comm.group([3, 4]).barrier()
        if replica.index == 1:
            save_and_doubt(replica, tmp_path / "latest")
        MEMORY.comm.group(range(4), name="the rest").barrier()

    job = started(launch, [[0, 1, 2, 3, 4, 5]], replica_size=2, max_missing=2)
    job.start(script)
    until((tmp_path / "deserted").exists)
    job[4].kill()
    job.results(range(4))


@pytest.mark.xfail(strict=True, raises=driftsum.Timeout, reason="see the README's known issues")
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


def test_a_very_late_rank_with_an_asynchronous_call_is_not_refused(launch, tmp_path):
    """Rank 0's half of `timeout` is cut to nothing, so that it has passed when rank 1 comes."""

    def script(_):
        def body(_):
            if replica.index == 1:
                call = metrics.all_reduce_async(np.ones(1))
                until((tmp_path / "deserted").exists)
                replica.save_checkpoint(tmp_path / "latest")
            else:
                touch_when_deserted(tmp_path / "deserted")
                replica.save_checkpoint(tmp_path / "latest")
                call = metrics.all_reduce_async(np.ones(1))
            call.wait()
            step(replica._model)

        (replica, train), metrics = counter(), MEMORY.comm.group([0, 1], name="metrics")
        train(1)
        refuse_at_once()
        replica.run(2, body)

    job = started(launch, [[0], [1]])
    job.start(script)
    job[0].result()


def test_a_save_by_all_waits_for_a_first_replica_that_is_very_late(launch, tmp_path):
    """It comes after over half of `timeout`. Only one writes, and no rank returns before that."""

    def script(_):
        replica, train = counter()
        train(1)
        replica.save_checkpoint(tmp_path)
        train(2)
        if replica.index == 0:
            time.sleep(MEMORY.comm._native.timeout_s() / 2 + 2)
        outcome = save_and_doubt(replica, tmp_path)
        replica.load_checkpoint(tmp_path)
        return outcome, replica.iteration

    results = started(launch, [[0, 1], [2]]).run(script)
    assert results == [((rank == 0, False), 2) for rank in range(3)]


def straddle_a_save(replica, metrics, folder, late):
    """The `late` rank starts a call before the save, and comes once the others have given up."""
    if dist.get_rank() == late:
        call = metrics.all_reduce_async(np.ones(1))
        until((folder.parent / f"{folder.name} deserted").exists)
        outcome = save_and_doubt(replica, folder)
    else:
        touch_when_deserted(folder.parent / f"{folder.name} deserted")
        outcome = save_and_doubt(replica, folder)
        call = metrics.all_reduce_async(np.ones(1))
    call.wait()
    return outcome


@pytest.mark.parametrize("late", [0, 2])
def test_a_very_late_rank_costs_a_body_no_checkpoint(launch, tmp_path, late):
    """The save comes after the body's gradients, and one with nobody late follows it."""

    def script(_):
        def body(_):
            step(replica._model)
            outcomes.append(straddle_a_save(replica, metrics, tmp_path / "first", late))
            outcomes.append(save_and_doubt(replica, tmp_path / "second"))

        (replica, train), metrics = counter(), MEMORY.comm.group(range(3), name="metrics")
        train(1)
        refuse_at_once()
        outcomes = []
        replica.run(2, body)
        train(3)
        return outcomes

    first, *others = started(launch, [[0, 1], [2]]).run(script)
    assert first == [(True, False)] * 2 and [it[1] for it in others] == [(False, False)] * 2
    assert saved_weights(tmp_path / "first") == saved_weights(tmp_path / "second") == [1]


@pytest.mark.xfail(strict=True, raises=driftsum.ConfigError, reason="it looks like a lone save")
def test_a_very_late_rank_of_a_sharded_replica_is_not_refused(launch, tmp_path):
    def script(_):
        (replica, train), metrics = counter(), MEMORY.comm.group([0, 1], name="metrics")
        train(1)
        refuse_at_once()
        straddle_a_save(replica, metrics, tmp_path / "latest", late=1)

    job = started(launch, [[0], [1]], replica_size=2)
    job.start(script)
    job[0].result()


@pytest.mark.parametrize("saver", [0, 1])
def test_two_lone_saves_in_a_body_are_refused_and_the_state_stays(launch, tmp_path, saver):
    """The two halves of `timeout` would use it up. Here the second save gets both."""

    def script(_):
        from driftsum.torch._checkpoint import roll_call as _checkpoint_roll_call

        def body(_):
            save_and_doubt(replica, tmp_path / "best")
            _checkpoint_roll_call._REFUSES_AFTER = 1
            save_and_doubt(replica, tmp_path / "latest")
            step(replica._model)

        replica, train = counter()
        train(1)
        refuse_at_once()
        if replica.index == saver:
            with pytest.raises(driftsum.ConfigError, match="In a body"):
                replica.run(2, body)
        train(2)
        return replica._model.weight.unique().tolist()

    assert started(launch, [[0], [1]]).run(script) == [[2], [2]]
