"""A script under `Replica` that goes on after leaving an iteration has timed out."""

import contextlib
import os
import signal

import pytest
from harness import pause

torch = pytest.importorskip("torch")

from test_late_updates import assert_a_generator_is_put_back  # noqa: E402
from torch_jobs import start  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402

CLEARINGS = {
    "nothing": lambda model: None,
    "to None": lambda model: model.zero_grad(),
    "in place": lambda model: model.weight.grad.data.zero_(),
}


@pytest.mark.parametrize("clearing", CLEARINGS)
def test_a_late_update_never_steps_with_cleared_gradients(launch, clearing):
    def train(_):
        model = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.zeros_(model.weight)
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=1))
        comm, stalls = replica._comm, [True]
        fence = comm._fence

        def stop_the_agent_before_the_vote():
            error = fence()
            if replica.iteration == 2 and model.weight.grad is not None and has_run and stalls:
                stalls.clear()
                pause(comm.agent_pid)
            return error

        comm._fence, has_run = stop_the_agent_before_the_vote, False
        while replica.iteration < 4:
            try:
                for iteration in replica.iterations(4):
                    model(torch.ones(1)).sum().backward()
                    has_run = iteration == 2
            except driftsum.Timeout:
                os.kill(comm.agent_pid, signal.SIGCONT)
                if comm._undecided:
                    CLEARINGS[clearing](model)
            except driftsum.StateLost:
                return "lost"
        assert not stalls
        return model.weight.item()

    job = launch([[0]], init=False, replica_size=1, timeout="4s")
    # So short a timeout may run out before a busy machine has started the agent.
    while True:
        with contextlib.suppress(driftsum.Timeout):
            start(job, [0])
            break
    assert job[0].run(train) in ((-4, "lost") if clearing == "in place" else (-4,))


def test_an_attempt_that_is_aborted_after_its_block_leaves_no_trace(launch):
    """The rank withdraws its vote, since the script has cleared the gradient in place."""

    def train(_):
        model = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.zeros_(model.weight)
        model.register_buffer("bodies", torch.zeros(1))
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=1))
        comm, stalls = replica._comm, [True]
        fence, agent = comm._fence, comm.agent_pid

        def stop_the_agent_before_the_vote():
            error = fence()
            if has_run and stalls:
                stalls.clear()
                pause(agent)
            return error

        comm._fence, has_run = stop_the_agent_before_the_vote, False
        while replica.iteration < 4:
            try:
                for iteration in replica.iterations(4):
                    model.bodies += 1
                    model(torch.ones(1)).sum().backward()
                    has_run = iteration == 2
            except driftsum.Timeout:
                if comm._undecided and has_run:
                    CLEARINGS["in place"](model)
                else:
                    os.kill(agent, signal.SIGCONT)
        assert not stalls
        return model.weight.item(), model.bodies.item()

    job = launch([[0]], init=False, replica_size=1, timeout="4s")
    while True:
        with contextlib.suppress(driftsum.Timeout):
            start(job, [0])
            break
    assert job[0].run(train) == (-4, 4)


@pytest.mark.parametrize(
    "generator", [torch.default_generator, torch.Generator()], ids=["global", "own"]
)
def test_a_late_update_draws_from_pytorch_as_it_would_have_on_time(generator):
    assert_a_generator_is_put_back(
        generator.manual_seed, lambda: torch.rand(1, generator=generator).item()
    )
