"""Parameters and data beside a `Replica`: right scripts, refused ones, and mistakes that pass."""

import io
import itertools
import random

import pytest

torch = pytest.importorskip("torch")

from test_replica import batch, started  # noqa: E402
from test_replica_beside_the_loop import PARAMETER, ZIPPED, bar, beside, data  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def sharded():
    return fully_shard(nn.Linear(8, 1), mesh=init_device_mesh("cpu", (1,)))


def with_masters(model, is_flat=False, copies_in_body=True):
    """Steps float32 copies of the weights, which are in no `state`."""
    weights = list(model.bfloat16().parameters())

    def widened(tensors):
        tensors = [it.detach().float().flatten() for it in tensors]
        return [torch.cat(tensors)] if is_flat else tensors

    def copy_gradients():
        for master, gradient in zip(masters, widened(it.grad for it in weights), strict=True):
            master.grad = gradient

    def body(iteration):
        second.zero_grad(set_to_none=False)
        model(batch(iteration, 0).bfloat16()).sum().backward()
        if copies_in_body:
            copy_gradients()

    def update():
        if not copies_in_body:
            copy_gradients()
        second.step()
        nn.utils.vector_to_parameters(torch.cat(masters).bfloat16(), weights)

    second = optim.Adam(masters := [nn.Parameter(it) for it in widened(weights)])
    Replica(model, optim.SGD(weights), update=update).run(5, body)


def with_a_sharded_teacher(model):
    def body(iteration):
        # As in offloading. PyTorch swaps each sharded parameter for a new one.
        teacher.to("cpu")
        (model(batch(iteration, 0)) - teacher(batch(iteration, 0))).sum().backward()

    teacher, optimizer = sharded(), optim.SGD(model.parameters())
    Replica(model, optimizer, update=optimizer.step).run(3, body)
    teacher.to("cpu")


def with_a_scale_in(iterations, model):
    def body(iteration):
        factor = scale if iteration in iterations else 1
        (model(batch(iteration, 0)) * factor).sum().backward()

    first, second = optim.SGD(model.parameters()), optim.SGD([scale := nn.Parameter(torch.ones(1))])
    Replica(model, first, update=lambda: (first.step(), second.step(), second.zero_grad())).run(
        6, body
    )


def for_one_iteration(read, model):
    replica = Replica(model, optim.SGD(model.parameters()))
    list(zip(replica.iterations(1), read(), strict=False))


def drawn_batches():
    generator = random.Random(0)
    while True:
        yield batch(generator.randrange(1000), 0)


def clipped_and_stepped_after_the_loop(model):
    replica = Replica(model, optimizer := optim.SGD(model.parameters()))
    replica.run(2, lambda it: model(batch(it, 0)).sum().backward())
    nn.utils.clip_grad_norm_(model.parameters(), 0.1)
    optimizer.step()


def refusals(launch, scripts):
    """The text of each script's `ConfigError`, or "". Each is a job, and all share a process."""

    def run(script, settings):
        torch.set_num_threads(1)
        driftsum.torch.init_process_group(**settings)
        try:
            script(nn.Linear(8, 1))
            return ""
        except driftsum.ConfigError as error:
            return str(error)
        finally:
            torch.distributed.destroy_process_group()

    rank = launch([[0]], init=False, replica_size=1)[0]
    return [rank.run(lambda _, it=it, settings=rank.settings: run(it, settings)) for it in scripts]


def test_right_scripts_with_parameters_outside_the_model_run(launch):
    scripts = [with_masters, lambda it: with_masters(it, is_flat=True), with_a_sharded_teacher]
    assert refusals(launch, scripts) == [""] * 3


def test_master_weights_that_a_replacement_would_lack_are_refused_only_if_the_body_feeds_them(
    launch, monkeypatch
):
    """Those that `update` feeds may be mere copies, which it makes anew each time."""
    monkeypatch.setenv("TORCHELASTIC_MAX_RESTARTS", "1")
    in_body, in_update = refusals(launch, [with_masters, lambda it: with_masters(it, False, False)])
    assert PARAMETER in in_body
    assert not in_update


def test_a_parameter_that_trains_later_and_data_that_hides_its_place_are_refused(launch):
    scripts = [
        lambda it: with_a_scale_in(range(3, 6), it),
        lambda it: beside(it, io.StringIO("a line\n" * 9)),
        lambda it: beside(it, map(batch, itertools.count(), itertools.repeat(0))),
        lambda it: for_one_iteration(data, it),
    ]
    texts = zip([PARAMETER, ZIPPED, ZIPPED, ZIPPED], refusals(launch, scripts), strict=True)
    assert [part in text for part, text in texts] == [True] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="right scripts look the same")
@pytest.mark.parametrize(
    "script",
    [
        pytest.param(lambda it: with_a_scale_in([3], it), id="a parameter that seldom trains"),
        pytest.param(lambda it: beside(it, drawn_batches()), id="batches that are drawn"),
        pytest.param(lambda it: for_one_iteration(lambda: bar(data()), it), id="one iteration"),
        clipped_and_stepped_after_the_loop,
    ],
)
def test_a_mistake_that_looks_like_a_right_script_is_refused(launch, script):
    assert refusals(launch, [script]) != [""]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="Replica has weak references to it")
def test_a_sharded_model_may_be_converted_after_training(launch):
    def script(_):
        replica = Replica(model := sharded(), optim.SGD(model.parameters()))
        replica.run(1, lambda it: model(batch(it, 0)).sum().backward())
        model.to(torch.float64)

    started(launch, [[0]]).run(script)
