"""A body that is run again must give the model the same inputs."""

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import batch, die, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def train(kind, **options):
    """Gives the error's text, if any, and the iteration that was reached."""
    model = nn.ModuleDict({"layer": nn.Linear(8, 1)})
    replica = Replica(model, optim.SGD(model.parameters()), **options)
    source, scale = (batch(it, 0) for it in range(9)), torch.tensor(float(replica.index))

    def read(iteration):
        if kind == "an iterator":
            return next(source)
        if kind == "shared among those present":
            return batch(iteration, 0)[: len(replica.present)]
        if kind == "scaled by a mean":
            dist.all_reduce(mean := scale.clone(), dist.ReduceOp.AVG)
            return batch(iteration, 0) * mean
        return torch.randn(6, 8) if kind == "drawn" else batch(iteration, 0)

    try:
        for iteration, zipped in zip(replica.iterations(4), range(9), strict=False):
            inputs = batch(zipped, 0) if kind == "a zipped list" else read(iteration)
            output = model["layer"](input=inputs)
            if iteration == 2:
                dist.barrier()
                die(2)
            output.sum().backward()
    except driftsum.ConfigError as error:
        return str(error), replica.iteration
    return "", replica.iteration


def survivors(launch, *arguments, **options):
    job = started(launch, max_missing=1)
    job.start(lambda _: train(*arguments, **options))
    return job.results([0, 1])


@pytest.mark.parametrize("kind", ["an iterator", "a zipped list"])
def test_other_inputs_are_refused_before_they_are_trained_on(launch, kind):
    results = survivors(launch, kind)
    assert [("the model got other inputs" in text, it) for text, it in results] == [(True, 2)] * 2


@pytest.mark.parametrize(
    "kind", ["indexed", "drawn", "shared among those present", "scaled by a mean"]
)
def test_inputs_that_follow_from_the_iteration_and_the_job_are_not(launch, kind):
    assert survivors(launch, kind) == [("", 4)] * 2


def test_the_check_can_be_turned_off(launch):
    assert survivors(launch, "an iterator", check_loader=False) == [("", 4)] * 2


@pytest.mark.parametrize("compiled", ["the model", "a wrapper", "in place", "a function"])
def test_the_checks_hooks_do_not_make_pytorch_compile_again(launch, compiled):
    def script(_):
        graphs = []

        def backend(graph, _):
            graphs.append(graph)
            return graph.forward

        model, teacher = nn.Sequential(nn.Linear(8, 1)), nn.Sequential(nn.Linear(8, 1))

        def distance(inputs):
            return model(inputs) - teacher(inputs)

        call = torch.compile(distance if compiled == "a function" else model, backend=backend)
        if compiled == "in place":
            (call := model).compile(backend=backend)
        trained = call if compiled == "the model" else model
        replica = Replica(trained, optim.SGD(model.parameters()), compare_every=4)
        replica.run(10, lambda iteration: call(batch(iteration, 0)).sum().backward())
        return len(graphs)

    assert max(started(launch, [[0, 1]]).run(script)) <= 1
