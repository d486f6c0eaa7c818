"""The first replica's buffers when it is lost early, and buffers that a script deletes."""

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_between_loops import scaled  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import die, started, wait_for_all, with_a_replacement  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def by_rank():
    """A model whose bias and buffers are 1 on the first replica, and 2 on the second."""
    model, value = nn.Linear(2, 1), dist.get_rank() + 1.0
    nn.init.constant_(model.bias, value)
    model.register_buffer("mean", torch.tensor(value))
    model.register_buffer("scale", torch.tensor(value), persistent=False)
    return model, Replica(model, optim.SGD(model.parameters()))


def test_the_first_replica_s_buffers_outlive_it_as_its_weights_do(launch):
    def script(_):
        model, replica = by_rank()
        replica.run(1, lambda _: (dist.barrier(), die(0)))
        return model.bias.item(), model.mean.item(), model.scale.item()

    job = started(launch, [[0], [1]], max_missing=1)
    job.start(script)
    assert job[1].result() == (1, 1, 1)


def test_the_first_replica_may_be_replaced_between_its_early_save_and_training(launch, tmp_path):
    def script(_):
        model, replica = by_rank()
        copy = replica._body._copy_from_first_replica

        def copy_or_die(tensors):
            if replica.index == 0:
                die(0)
            return copy(tensors)

        replica._body._copy_from_first_replica = copy_or_die
        if replica.index == 0:
            replica.save_checkpoint(tmp_path)
        model.scale.fill_(3)
        replica.run(1, lambda _: None)
        replica.load_checkpoint(tmp_path)
        return model.scale.item()

    assert with_a_replacement(started(launch, [[0], [1]], max_missing=1), 0, script) == [1, 1]


def test_a_checkpoint_knows_whether_an_unsaved_buffer_was_deleted(launch, tmp_path):
    def script(_):
        model, replica, train = scaled()
        train(1)
        replica.save_checkpoint(tmp_path / "with")
        del model.scale
        replica.save_checkpoint(tmp_path / "without")
        seen = []
        for name in "without", "with", "without":
            replica.load_checkpoint(tmp_path / name)
            seen.append(hasattr(model, "scale"))
        # The second new model's checkpoint is one that the first has passed on.
        for source, target in ("without", "second"), ("second", "third"):
            model, replica, _ = scaled()
            replica.load_checkpoint(tmp_path / source)
            replica.save_checkpoint(tmp_path / target)
            seen.append(hasattr(model, "scale"))
        return seen

    assert started(launch, [[0]]).run(script) == [[False, True, False, False, False]]


def test_a_heal_deletes_an_unsaved_buffer_and_brings_what_describes_it(launch, tmp_path):
    def script(_):
        model = nn.Linear(8, 1)
        model.register_buffer("mask", torch.ones(1), persistent=False)
        model.length = 1

        def body(iteration):
            if iteration == 1 and model.length:
                del model.mask
                model.length = 0
            if iteration == 2:
                die(1)

        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(3, body)
        wait_for_all(replica, tmp_path / "waits")
        return hasattr(model, "mask"), model.length

    job = started(launch, [[0], [1]], max_missing=1)
    assert with_a_replacement(job, 1, script, tmp_path / "waits") == [(False, 0)] * 2


def test_an_abort_brings_a_deleted_buffer_back_as_an_unsaved_one(launch):
    """A `break` aborts the attempt, as a fault does."""

    def script(_):
        model, replica = by_rank()
        for _ in replica.iterations(1):
            del model.scale
            break
        return model.scale.item(), "scale" in model.state_dict()

    assert started(launch, [[0]]).run(script) == [(1, False)]
