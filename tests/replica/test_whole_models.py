"""`Replica` with whole models: DDP, what an abort undoes, and the mistakes that it names."""

import pytest
from harness import HANG_SECONDS

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402
from torch_jobs import batch, die, replace, started, state_of  # noqa: E402

import driftsum  # noqa: E402
import driftsum.torch  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def test_ddp_with_a_replacement_ends_as_an_undisturbed_run_does(launch):
    def trainer(victim):
        def train(_):
            torch.manual_seed(dist.get_rank())
            layers = nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Dropout(), nn.Linear(16, 1)
            model = nn.parallel.DistributedDataParallel(nn.Sequential(*layers))
            optimizer = torch.optim.Adam(model.parameters())
            scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [2, 5])
            replica = Replica(model, optimizer, state=[scheduler], bucket_bytes=64)
            for iteration in replica.iterations(8):
                torch.manual_seed(iteration * 9 + replica.index)
                with model.no_sync():
                    model(batch(iteration, replica.index)).square().mean().backward()
                if iteration == 4:
                    die(victim)
                model(-batch(iteration, replica.index)).square().mean().backward()
                nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            return state_of(model), scheduler.get_last_lr()

        return train

    undisturbed = started(launch).run(trainer(None))
    assert undisturbed[0][1] == pytest.approx([1e-5])
    weights = [[value for name, value in it.items() if "weight" in name] for it, _ in undisturbed]
    assert weights == [weights[0]] * 3

    job = started(launch)
    job.start(trainer(1))
    replace(job, 1)
    job[1].start(trainer(1))
    assert job.results() == undisturbed


def test_an_aborted_body_gets_its_own_value_and_its_buffers_and_generators_are_put_back(launch):
    def train(_):
        model, seen, commits = nn.BatchNorm1d(8), [], []
        replica = Replica(model, torch.optim.SGD(model.parameters()), on_commit=commits.append)
        for iteration in replica.iterations(3):
            model(batch(iteration, replica.index)).sum().backward()
            if iteration == 1:
                die(2)
            dist.all_reduce(mean := torch.ones(1), dist.ReduceOp.AVG)
            seen.append((iteration, mean.item(), int(model.num_batches_tracked), torch.rand(1)))
        assert seen[1][3] == seen[2][3] != seen[3][3]
        return [it[:3] for it in seen], [(it.iteration, it.replicas) for it in commits]

    job = started(launch, max_missing=1)
    job.start(train)
    seen = [(0, 1, 1), (1, 1, 2), (1, 1, 2), (2, 1, 3)]
    assert job.results([0, 1]) == [(seen, [(0, [0, 1, 2]), (1, [0, 1]), (2, [0, 1])])] * 2


@pytest.mark.parametrize("partial_sums", [False, True])
def test_a_sum_that_lacks_a_replica_is_an_error_unless_the_user_wants_it(launch, partial_sums):
    def train(_):
        model = nn.Linear(8, 1)
        replica = Replica(model, torch.optim.SGD(model.parameters()), partial_sums=partial_sums)
        for _ in replica.iterations(1):
            die(2)
            dist.all_reduce(total := torch.ones(1))
        return total.item()

    job = started(launch, max_missing=1)
    job.start(train)
    if partial_sums:
        assert job.results([0, 1]) == [2, 2]
    else:
        job[2].process.wait(HANG_SECONDS)
        job[0].error(driftsum.Incomplete, "partial_sums")


def test_a_replacement_with_another_model_or_a_collective_of_its_own_is_told(launch):
    def trainer(width):
        def train(_):
            model = nn.Linear(8, width)
            for iteration in Replica(model, torch.optim.SGD(model.parameters())).iterations(3):
                if iteration == 1:
                    die(1)
            return state_of(model)

        return train

    job = started(launch)
    job.start(trainer(2))
    replace(job, 1)
    job[1].start(lambda _: dist.broadcast(torch.ones(1), 0))
    job[1].error(driftsum.Incomplete, "outside an iteration")
    job[1].start(trainer(3))
    job[1].error(driftsum.Mismatch, "does not fit")
    job[1].kill()
    replace(job, 1)
    job[1].start(trainer(2))
    first, *others = job.results()
    assert others == [first] * 2


@pytest.mark.parametrize("kind", ["unused", "reentrant", "sharded_inside"])
def test_backward_returns_with_the_gradients_averaged(launch, kind):
    def network():
        torch.manual_seed(0)
        return nn.ModuleList(nn.Linear(8, 8) for _ in range(3))

    def loss(layers, inputs):
        if kind == "reentrant":
            return checkpoint(layers[2], layers[1](layers[0](inputs)), use_reentrant=True).sum()
        return layers[2](layers[0](inputs) if kind == "unused" else layers[1](layers[0](inputs)))

    def train(_):
        model, alone = network(), network()
        if kind == "sharded_inside":
            mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
            for layer in model:
                fully_shard(layer, mesh=mesh["shard"])
        sum(loss(alone, batch(0, rank)).sum() / 4 for rank in range(4)).backward()
        replica = Replica(model, torch.optim.SGD(model.parameters()), bucket_bytes=64)
        for _ in replica.iterations(1):
            loss(model, batch(0, dist.get_rank())).sum().backward()
            for ours, its in zip(model.parameters(), alone.parameters(), strict=True):
                if its.grad is None:
                    assert ours.grad is None
                    continue
                whole = ours.grad.full_tensor() if kind == "sharded_inside" else ours.grad
                torch.testing.assert_close(whole, its.grad)

    started(launch, [[0, 1], [2, 3]], replica_size=2 if kind == "sharded_inside" else 1).run(train)


def test_a_mesh_that_shards_across_replicas_is_refused(launch):
    def rank(_):
        model = fully_shard(nn.Linear(8, 8), mesh=init_device_mesh("cpu", (3,)))
        with pytest.raises(driftsum.ConfigError, match="Check replica_size"):
            Replica(model, torch.optim.SGD(model.parameters()))

    started(launch).run(rank)
