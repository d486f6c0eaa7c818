"""A replacement gets the buffers that its own replica's bodies had left, and not its donor's."""

import pytest

torch = pytest.importorskip("torch")

from test_replacements import assert_as_undisturbed  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import batch, die, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402
from driftsum.torch._state import own  # noqa: E402
from driftsum.torch._state.carried import local  # noqa: E402


class Remembering(nn.Linear):
    """From iteration 2 on it has a running mean, and a table whose length differs by replica."""

    def __init__(self, padding):
        super().__init__(8, 8)
        self.register_buffer("centre", torch.zeros(8))
        self.register_buffer("table", torch.zeros(0), persistent=False)
        self.register_buffer("padding", torch.zeros(padding), persistent=False)
        self.length = 0

    def forward(self, inputs):
        return super().forward(inputs - self.centre) + self.table.view(self.length).sum()

    def remember(self, inputs, growth):
        self.centre.data.lerp_(inputs.mean(0), 0.5)
        self.table = torch.cat([self.table, inputs[0, :growth]])
        self.length += growth


@pytest.mark.parametrize("case", ["plain", "reset by on_commit", "large under DDP", "HSDP"])
def test_a_kill_changes_no_replicas_buffers(launch, case):
    def script(victim):
        torch.manual_seed(0)
        module = Remembering(padding=(is_ddp := "DDP" in case) << 21)
        model = nn.parallel.DistributedDataParallel(module, init_sync=False) if is_ddp else module
        if case == "HSDP":
            fully_shard(model, mesh=init_device_mesh("cpu", (3, 1), mesh_dim_names=("a", "b")))

        def body(iteration):
            if iteration == 4:
                die(victim)
            model(inputs := batch(iteration, replica.index)).square().mean().backward()
            if iteration >= 2:
                module.remember(inputs, 1 if is_ddp else replica.index)

        def on_commit(commit):
            if "reset" in case and commit.iteration == 3:
                module.centre.fill_(1)

        replica = Replica(model, optim.SGD(model.parameters(), 0.1), on_commit=on_commit)
        replica.run(6, body)
        saved = {name: local(it).tolist() for name, it in module.state_dict().items()}
        return saved, module.table.tolist()

    assert_as_undisturbed(started(launch, [[0], [1], [2]]), 0 if "DDP" in case else 1, script)


def test_buffers_that_no_heal_could_carry_are_refused_and_the_state_stays(launch):
    def script(_):
        own._MOST_BYTES = 1 << 10
        model = Remembering(padding=1 << 10)

        def body(iteration):
            model(inputs := batch(iteration, replica.index)).square().mean().backward()
            if iteration:
                model.remember(inputs, 0)

        replica = Replica(model, optim.SGD(model.parameters(), 0.1))
        with pytest.raises(driftsum.ConfigError, match="buffers that differ"):
            replica.run(2, body)
        return replica.iteration, model.centre.any().item()

    assert started(launch, [[0], [1]]).run(script) == [(1, False)] * 2


WRITES = {
    "in place": lambda model: model.count.zero_(),
    "by a new tensor": lambda model: setattr(model, "count", torch.zeros(())),
    "by a broadcast": lambda model: torch.distributed.broadcast(model.count.data, 0),
}
# A donor learns of these only in the next exchange, which a kill may cut short.
UNSEEN = {
    "through data": lambda model: model.count.data.zero_(),
    "by NumPy": lambda model: model.count.numpy().fill(0),
    "by one": lambda model: torch.distributed.get_rank() and model.count.add_(7),
    "in part": lambda model: model.count.mul_(0.5),
}


@pytest.mark.parametrize("reset", WRITES | UNSEEN)
def test_a_reset_counts_that_leaves_the_donors_value_as_it_was(launch, reset):
    def script(victim):
        model = nn.Linear(8, 8)
        model.register_buffer("count", torch.zeros(()))

        def body(iteration):
            if iteration == 2:
                if reset in UNSEEN:
                    torch.distributed.barrier()
                die(victim)
            model(batch(iteration, replica.index)).square().mean().backward()
            model.count += replica.index

        def on_commit(commit):
            if commit.iteration == 1:
                (WRITES | UNSEEN)[reset](model)

        replica = Replica(model, optim.SGD(model.parameters(), 0.1), on_commit=on_commit)
        replica.run(4, body)
        return model.count.item()

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ST1's remainder")
def test_a_reset_through_data_counts_if_a_kill_comes_before_the_next_exchange(launch):
    def script(victim):
        model = nn.Linear(8, 8)
        model.register_buffer("count", torch.zeros(()))
        renew = own.OwnBuffers.renew
        # The donor sees the same if the victim dies just after it, while its result is on its way.
        own.OwnBuffers.renew = lambda *arguments: (die(victim), renew(*arguments))

        def body(iteration):
            model(batch(iteration, replica.index)).square().mean().backward()
            model.count += replica.index

        def on_commit(commit):
            if commit.iteration == 1:
                model.count.data.zero_()

        replica = Replica(model, optim.SGD(model.parameters(), 0.1), on_commit=on_commit)
        replica.run(4, body)
        return model.count.item()

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)
