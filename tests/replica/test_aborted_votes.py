"""An attempt may be aborted after its body has ended, by a vote whose wait runs out."""

import time

import pytest

torch = pytest.importorskip("torch")

from torch_jobs import started_warm  # noqa: E402

from driftsum.torch import Replica  # noqa: E402

TIMEOUT_S = 4


def test_an_attempt_that_is_aborted_after_its_block_leaves_no_trace(launch):
    def train(_):
        model, bodies = torch.nn.Linear(1, 1, bias=False), []
        torch.nn.init.zeros_(model.weight)
        model.register_buffer("bodies", torch.zeros(1))
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=1))
        for iteration in replica.iterations(5):
            bodies.append(iteration)
            model.bodies += 1
            model(torch.ones(1)).sum().backward()
            if replica.index == 1 and bodies == [0, 1, 2, 3]:
                time.sleep(1.5 * TIMEOUT_S)
        return model.weight.item(), model.bodies.item(), bodies

    job = started_warm(launch, [[0], [1]], timeout=TIMEOUT_S)
    assert job.run(train) == [(-5, 5, [0, 1, 2, 3, 3, 4])] * 2


def test_a_model_without_buffers_waits_in_the_vote_and_its_state_is_undone(launch):
    """With buffers, the wait that runs out is that of their exchange, just before the vote."""

    def train(_):
        model, counter, bodies = torch.nn.Linear(1, 1), torch.nn.Module(), []
        counter.register_buffer("bodies", torch.zeros(1))
        replica = Replica(model, torch.optim.SGD(model.parameters()), state=[counter])
        for iteration in replica.iterations(5):
            bodies.append(iteration)
            counter.bodies += 1
            model(torch.ones(1)).sum().backward()
            if replica.index == 1 and bodies == [0, 1, 2, 3]:
                time.sleep(1.5 * TIMEOUT_S)
        return counter.bodies.item(), bodies

    job = started_warm(launch, [[0], [1]], timeout=TIMEOUT_S)
    assert job.run(train) == [(5, [0, 1, 2, 3, 3, 4])] * 2
