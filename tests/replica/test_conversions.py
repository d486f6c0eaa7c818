"""Whatever gives a parameter or its gradient other memory, `backward()` returns with averages."""

import pytest

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.distributed.tensor import DTensor, parallel  # noqa: E402
from torch_jobs import batch, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def sharded():
    return fully_shard(nn.Linear(8, 1), mesh=init_device_mesh("cpu", (1,)))


def each(change):
    return lambda model: [change(it) for it in model.parameters()]


def swapped(model):
    torch.__future__.set_swap_module_params_on_conversion(True)
    model.double().float()
    torch.__future__.set_swap_module_params_on_conversion(False)


CHANGES = {
    "to": lambda model: model.to("cpu:0"),
    "there and back": lambda model: model.double().float(),
    "another type": lambda model: model.double(),
    "another order": lambda model: model.to(memory_format=torch.channels_last),
    "shared memory": lambda model: model.share_memory(),
    "swapped": swapped,
    "the gradient's data": each(lambda it: setattr(it.grad, "data", it.grad.clone())),
    "the gradient's storage": each(lambda it: it.grad.set_(it.grad.clone())),
    "the parameter's data": each(lambda it: setattr(it, "data", it.data.clone())),
    "flattened": lambda model: nn.utils.vector_to_parameters(
        nn.utils.parameters_to_vector(model.parameters()), model.parameters()
    ),
}


@pytest.mark.parametrize("place", ["on_commit", "between loops", "the end of the body"])
def test_gradients_are_averaged_after_any_change_of_memory(launch, place):
    def train(change):
        model, right = nn.Conv2d(2, 2, 2), []
        values = torch.arange(8.0).view(1, 2, 2, 2)

        def body(iteration):
            model((values * (1 + replica.index + iteration)).to(model.bias)).sum().backward()
            expected = (values * (1.5 + iteration)).expand(2, -1, -1, -1)
            right.append(model.weight.grad.tolist() == expected.tolist())
            if place == "the end of the body" and iteration:
                change(model)

        on_commit = (lambda _: change(model)) if place == "on_commit" else None
        replica = Replica(model, optim.SGD(model.parameters()), on_commit=on_commit)
        for count in (2, 4):
            replica.run(count, body)
            if place == "between loops":
                model.zero_grad()
                model(values.to(model.bias)).sum().backward()
                change(model)
        replica.wait_for_all(0)
        return right

    job = started(launch, [[0, 1]])
    for name, change in CHANGES.items():
        assert job.run(lambda _, change=change: train(change)) == [[True] * 4] * 2, name


def test_a_parameter_that_a_load_has_replaced_is_refused(launch):
    def script(_):
        def on_commit(_):
            model.load_state_dict(model.state_dict(), assign=True)

        replica = Replica(
            model := nn.Linear(8, 1), optim.SGD(model.parameters()), on_commit=on_commit
        )
        with pytest.raises(driftsum.ConfigError, match="the model has a new parameter"):
            replica.run(3, lambda it: model(batch(it, 0)).sum().backward())
        return replica.iteration

    assert started(launch, [[0, 1]]).run(script) == [1, 1]


def test_a_sharded_model_may_be_converted_after_training(launch):
    def script(_):
        replica = Replica(model := sharded(), optim.SGD(model.parameters()))
        replica.run(1, lambda it: model(batch(it, 0)).sum().backward())
        model.to(torch.float64)

    started(launch, [[0]]).run(script)


@pytest.mark.parametrize("kind", ["FSDP2", "HSDP", "tensor parallel", "plain"])
def test_backward_returns_averages_after_the_model_is_converted(launch, kind):
    """The same `Replica` trains on after each conversion, and at last a new one does."""

    def script(_):
        mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("replicate", "inside"))
        model, seen = nn.Linear(8, 1, bias=False), []
        if kind == "plain":
            torch.__future__.set_swap_module_params_on_conversion(True)
        elif kind == "tensor parallel":
            parallel.parallelize_module(model, mesh["inside"], parallel.ColwiseParallel())
        else:
            fully_shard(model, mesh=mesh if kind == "HSDP" else mesh["inside"])

        def body(_):
            model(torch.full((1, 8), 2.0 * replica.index, dtype=dtype)).sum().backward()
            gradient = model.weight.grad
            gradient = gradient.to_local() if isinstance(gradient, DTensor) else gradient
            seen.append((gradient.dtype, gradient.mean().item()))

        replica, dtype = Replica(model, optim.SGD(model.parameters())), torch.float32
        replica.run(1, body)
        model.to("cpu").to("cpu")
        replica.run(2, body)
        # Once it has run, FSDP2 computes in one type only, with or without `Replica`.
        model.to(dtype := torch.float32 if "SDP" in kind else torch.float64)
        replica.run(3, body)
        model.to("cpu")
        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(1, body)
        return seen == [(torch.float32, 1)] * 2 + [(dtype, 1)] * 2

    assert started(launch, [[0], [1]]).run(script) == [True] * 2


def test_a_conversion_before_a_bodys_backward_is_refused(launch):
    def script(_):
        replica = Replica(model := sharded(), optim.SGD(model.parameters()))
        with pytest.raises(driftsum.ConfigError, match="has converted the model"):
            replica.run(1, lambda it: model.to("cpu")(batch(it, 0)).sum().backward())
        return replica.iteration

    assert started(launch, [[0]]).run(script) == [0]
