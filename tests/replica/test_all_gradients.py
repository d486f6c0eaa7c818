"""`Replica` clears, averages and applies every gradient of its state, as one process would."""

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed._composable import replicate  # noqa: E402
from torch.distributed.fsdp import FullyShardedDataParallel  # noqa: E402
from torch.nn.parallel import DistributedDataParallel  # noqa: E402
from torch_jobs import batch, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402

STEPS = 5


def two_layers():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8))


def loss(model, i, ranks):
    return sum(model(batch(i, rank)).square().mean() for rank in ranks) / len(ranks)


def clip(model):
    nn.utils.clip_grad_norm_(model.parameters(), 0.1)


# Each case gives all its layers, the `Replica`'s model, its optimizer and `state`, and a body.


def a_second_module_with_its_optimizer(ranks):
    model = two_layers()
    first, second = (optim.SGD(it.parameters(), 0.1, 0.9) for it in model)

    def body(i):
        loss(model, i, ranks).backward()
        clip(model)

    return model, model[0], [first, model[1], second], body


def layers_that_the_body_thaws_and_freezes(ranks):
    def body(i):
        model[i % 2].requires_grad_(True)
        loss(model, i, ranks).backward()
        model.requires_grad_(False)
        clip(model)

    model = two_layers().requires_grad_(False)
    return model, model, [optim.SGD(model.parameters(), 0.1, 0.9)], body


def a_rank_that_skips_the_rest_of_its_body(ranks):
    def body(i):
        if not (fed := [it for it in ranks if (i, it) not in ((0, 1), (2, 0))]):
            return
        scaler.scale(loss(model, i, fed) * len(fed) / len(ranks)).backward()
        scaler.unscale_(optimizer)
        clip(model)

    model, scaler = two_layers(), torch.amp.GradScaler("cpu")
    return model, model, [optimizer := optim.SGD(model.parameters(), 0.1), scaler], body


def ddp_whose_flag_the_body_sets(ranks):
    def body(i):
        ddp.require_backward_grad_sync = True
        loss(ddp, i, ranks).backward()

    ddp = model = two_layers()
    if len(ranks) == 1:
        ddp = DistributedDataParallel(model, gradient_as_bucket_view=True)
    return model, ddp, [optim.SGD(model.parameters(), 0.1)], body


class Optimistic(optim.SGD):
    @torch.no_grad()
    def step(self):
        for it in self.param_groups[0]["params"]:
            it -= 0.2 * it.grad - 0.1 * self.state[it].get("last", 0)
            self.state[it]["last"] = it.grad.detach()


def an_optimizer_that_keeps_the_last_gradient(ranks):
    model = two_layers()
    return (
        model,
        model,
        [Optimistic(model.parameters())],
        lambda i: loss(model, i, ranks).backward(),
    )


def sparse_rows_that_get_zeros(ranks):
    def body(i):
        rows = torch.tensor([[rank, 2] for rank in ranks])
        (model(rows).square().mean() * (i % 2 == 0)).backward()

    torch.manual_seed(0)
    model = nn.Embedding(4, 2, sparse=True)
    return model, model, [optim.SparseAdam(model.parameters(), 0.1)], body


def alone(case):
    layers, _, parts, body = case([0, 1])
    scalers = [it for it in parts if isinstance(it, torch.amp.GradScaler)]
    scaler = scalers[0] if scalers else torch.amp.GradScaler("cpu", enabled=False)
    for i in range(STEPS):
        layers.zero_grad()
        body(i)
        for it in parts:
            if isinstance(it, optim.Optimizer):
                scaler.step(it)
        scaler.update()
    return layers.state_dict()


@pytest.mark.parametrize(
    "case",
    [
        a_second_module_with_its_optimizer,
        layers_that_the_body_thaws_and_freezes,
        a_rank_that_skips_the_rest_of_its_body,
        ddp_whose_flag_the_body_sets,
        an_optimizer_that_keeps_the_last_gradient,
        sparse_rows_that_get_zeros,
    ],
)
def test_it_trains_as_one_process_does(launch, case):
    def script(_):
        layers, model, (optimizer, *state), body = case([dist.get_rank()])
        Replica(model, optimizer, state=state, compare_every=1).run(STEPS, body)
        torch.testing.assert_close(layers.state_dict(), alone(case))

    started(launch, [[0], [1]]).run(script)


def test_a_bucket_stays_where_it_is_unless_the_script_keeps_a_gradient(launch):
    """A CUDA graph of the optimizer's step counts on that."""

    def script(_):
        model, flats = two_layers(), []
        replica = Replica(model, optim.Adam(model.parameters()))
        for i in replica.iterations(STEPS):
            loss(model, i, [0]).backward()
            flats.append(replica._body.gradients._buckets[0].flat)
        return len(set(flats))

    assert started(launch, [[0], [1]]).run(script) == [1, 1]


def test_a_norm_in_state_is_shared_as_the_models_are(launch):
    def script(_):
        model, norm = two_layers(), nn.BatchNorm1d(8)
        replica = Replica(model, optim.SGD(model.parameters()), state=[norm])
        replica.run(3, lambda i: model(norm(batch(i, dist.get_rank()))).sum().backward())
        return norm.running_mean.tolist()

    first, second = started(launch, [[0], [1]]).run(script)
    assert first == second != [0] * 8


def train(model, called=None, state=()):
    replica = Replica(model, optim.SGD(model.parameters()), state=state)
    replica.run(1, lambda i: loss(called or model, i, [0]).backward())


@pytest.mark.parametrize(
    ("use", "text"),
    [
        (lambda it: train(it, DistributedDataParallel(it)), "not its `module`"),
        (lambda it: train(replicate(it)), "Leave replicate"),
        (lambda it: train(FullyShardedDataParallel(it, device_id=torch.device("cpu"))), "FSDP1"),
        (lambda it: train(it, state=[optim.Adam(it.parameters())]), "would step both"),
    ],
)
def test_a_second_owner_of_a_gradient_is_refused(launch, use, text):
    with pytest.raises(driftsum.ConfigError, match=text):
        started(launch, [[0]]).run(lambda _: use(two_layers()))
