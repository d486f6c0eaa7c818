"""What is in no `state_dict` must neither outlast an abort, nor set a healed rank apart."""

import pytest
from harness import MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_replica import batch, die, started  # noqa: E402
from test_replica_habits import PAIRS, with_a_replacement  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def own_parts(model):
    return [getattr(it, "_local_tensor", it).tolist() for it in model.parameters()]


def assert_as_undisturbed(launch, layout, victim, train, **settings):
    """`train(victim)` gives the same with that rank killed and replaced as with no victim."""
    job = started(launch, layout, **settings)
    disturbed = with_a_replacement(job, victim, lambda _: train(victim))
    assert disturbed == job.run(lambda _: train(None))
    return disturbed


def two_sharded_layers(device):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8)).to(device)
    mesh = init_device_mesh(device, (2, 2), mesh_dim_names=("replicate", "shard"))
    fully_shard(model[2], mesh=mesh)
    return fully_shard(model, mesh=mesh)


def test_fsdp_forgets_a_body_that_an_abort_ends_after_one_micro_batch(launch, device):
    def train(victim):
        model, rank = two_sharded_layers(device), dist.get_rank()
        replica = Replica(model, optim.SGD(model.parameters(), lr=0.5))
        strikes = victim is not None and not MEMORY.comm.joined_late

        def fail(*_):
            raise FloatingPointError

        def body(iteration):
            nonlocal strikes
            model.set_requires_gradient_sync(False)
            model(batch(iteration, rank).to(device)).square().mean().backward()
            if iteration == 1 and strikes:
                strikes = False
                dist.barrier()
                die(victim)
                until(lambda: dist.barrier() or replica.aborted)
                # One replica's body returns, and the other's fails in the middle of a forward pass.
                if replica.index == 0:
                    return
                with model[2].register_forward_pre_hook(fail):
                    model(batch(iteration, rank).to(device))
            model.set_requires_gradient_sync(True)
            model(-batch(iteration, rank).to(device)).square().mean().backward()

        replica.run(3, body)
        return own_parts(model)

    assert_as_undisturbed(launch, PAIRS, 3, train, replica_size=2)
