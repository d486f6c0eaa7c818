"""Each `Replica` starts from the first replica's weights, and never from an untrained copy."""

import copy
import gc

import pytest
from harness import MEMORY

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from scripts import assert_same_with_kills, finish, linear, loss, point  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import die, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def pretrained():
    model = nn.Linear(8, 8)
    if dist.get_rank() == 0:
        nn.init.constant_(model.weight, 0.25)
    return model


@pytest.mark.parametrize("second", ["read", "copied", "with a new head"])
def test_the_first_replica_may_be_killed_before_a_later_replicas_start(launch, tmp_path, second):
    def train(model, replica):
        replica.run(2, lambda i: loss(model, i).backward())

    def script():
        model, replica = linear()
        train(model, replica)
        if second == "with a new head":
            model.weight.data *= 0.5
            model = nn.Sequential(model, pretrained())
        else:
            model = pretrained() if second == "read" else copy.deepcopy(model)
        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        gc.collect()
        point("between")
        train(model, replica)
        return finish(replica, model)

    assert_same_with_kills(launch, tmp_path, script, [(0, "between")])


def test_a_record_before_training_sees_the_first_replicas_weights(launch):
    def script(_):
        model = pretrained()
        replica = Replica(model, optim.SGD(model.parameters()))
        return replica.record(lambda: model.weight.mean().item() if replica.index else None)

    assert started(launch, [[0], [1]]).run(script) == [0.25] * 2


@pytest.mark.parametrize("order", ["changes first", "copies first", "converts"])
def test_a_change_between_two_replicas_reaches_a_copy_once(launch, tmp_path, order):
    def script():
        first, replica = linear()
        replica.run(2, lambda i: loss(first, i).backward())
        before = copy.deepcopy(first)
        first.weight.data *= 0.5
        model = nn.Sequential(first, copy.deepcopy(first) if order == "changes first" else before)
        if order == "converts":
            model.double().register_forward_pre_hook(lambda _, inputs: inputs[0].double())
        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        point("between")
        replica.run(2, lambda i: loss(model, i).backward())
        return finish(replica, model)

    assert_same_with_kills(launch, tmp_path, script, [(0, "between")])


@pytest.mark.parametrize("second", ["the same model", "with a new head", "with a copy"])
def test_the_first_replica_alone_may_load_into_an_earlier_replicas_model(launch, tmp_path, second):
    def script():
        model, replica = linear()
        replica.run(2, lambda i: loss(model, i).backward())
        if dist.get_rank() == 0:
            model.load_state_dict(pretrained().state_dict())
        if second != "the same model":
            model = nn.Sequential(model, pretrained() if "head" in second else copy.deepcopy(model))
        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        point("between")
        replica.run(2, lambda i: loss(model, i).backward())
        return finish(replica, model)

    assert_same_with_kills(launch, tmp_path, script, [(0, "between")])


@pytest.mark.parametrize("source", ["a checkpoint", "a variable"])
def test_a_replacement_that_lacks_the_best_weights_takes_the_donors(launch, tmp_path, source):
    def script():
        def on_commit(commit):
            if commit.iteration == 1:
                replica.save_checkpoint("best")
                best.update(copy.deepcopy(model.state_dict()))

        model, replica = linear(on_commit=on_commit)
        best = copy.deepcopy(model.state_dict())
        replica.run(3, lambda i: loss(model, i).backward())
        replica.load_checkpoint("best") if "checkpoint" in source else model.load_state_dict(best)
        with torch.no_grad():
            model.weight *= 0.5
        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        point("between")
        replica.run(2, lambda i: loss(model, i).backward())
        return finish(replica, model)

    assert_same_with_kills(launch, tmp_path, script, [(0, "between")])


def test_a_tensor_that_is_computed_from_a_changed_one_is_computed_once(launch, tmp_path):
    def script():
        first, replica = linear()
        replica.run(2, lambda i: loss(first, i).backward())
        first.weight.data *= 0.5
        model = nn.Sequential(first, nn.Linear(8, 8))
        model[1].weight.data = first.weight.data.T + 1
        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        point("between")
        replica.run(2, lambda i: loss(model, i).backward())
        return finish(replica, model)

    assert_same_with_kills(launch, tmp_path, script, [(0, "between")])


@pytest.mark.parametrize("victim", [0, 1])
def test_a_rank_may_be_killed_before_ddp_is_built(launch, tmp_path, victim):
    def script():
        torch.manual_seed(0)
        point("building")
        model = nn.parallel.DistributedDataParallel(nn.Linear(8, 8))
        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        replica.run(2, lambda i: loss(model, i).backward())
        return finish(replica, model)

    kills = [(victim, "building")]
    assert_same_with_kills(launch, tmp_path, script, kills, ranks=3)


@pytest.mark.parametrize("use", ["with other weights", "in state", "without Replica"])
def test_no_rank_trains_as_if_a_ddp_that_was_cut_short_had_spread_its_weights(launch, use):
    def script(_):
        die(2)
        model, plain = nn.parallel.DistributedDataParallel(pretrained()), nn.Linear(8, 8)
        if use == "without Replica":
            with MEMORY.comm.iteration(lambda: None):
                loss(model, 0).backward()
        own, state = (plain, [model]) if use == "in state" else (model, [])
        Replica(own, optim.SGD(own.parameters()), state=state).run(1, lambda _: None)

    job = started(launch, [[0], [1], [2]], max_missing=1)
    job.start(script)
    job[1].error(driftsum.ConfigError if "other" in use else driftsum.Incomplete)
