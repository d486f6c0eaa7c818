"""Mistakes that `Replica` must refuse, though neither the body nor its optimizer shows them."""

import pytest

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402
from torch_jobs import batch, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def zipped_with_a_list(model):
    replica = Replica(model, optim.SGD(model.parameters()))
    for _, inputs in zip(replica.iterations(2), [batch(0, 0), batch(1, 0)], strict=False):
        model(inputs).sum().backward()


def second_optimizer_outside_state(model):
    scale = nn.Parameter(torch.ones(1))
    first, second = optim.SGD(model.parameters()), optim.SGD([scale])
    replica = Replica(model, first, update=lambda: (first.step(), second.step()))
    replica.run(2, lambda it: (model(batch(it, 0)) * scale).sum().backward())


@pytest.mark.parametrize("script", [zipped_with_a_list, second_optimizer_outside_state])
def test_a_mistake_that_no_check_sees_is_refused(launch, script):
    job = started(launch, [[0]])
    job.start(lambda _: script(nn.Linear(8, 1)))
    job[0].error(driftsum.ConfigError)
