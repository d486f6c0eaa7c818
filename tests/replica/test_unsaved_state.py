"""What is in no `state_dict` must neither outlast an abort, nor set a healed rank apart."""

import random
import types

import numpy as np
import pytest
from harness import MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.distributed.tensor import _random, parallel  # noqa: E402
from torch_jobs import PAIRS, batch, die, started, wait_for_all, with_a_replacement  # noqa: E402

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


def test_ranks_that_drew_alike_do_so_after_a_restart(launch, device):
    """Each generator is seeded in another pattern, and rank 3 is killed."""

    def train(victim):
        rank, model, draws = dist.get_rank(), nn.Linear(8, 8, device=device), {}
        torch.manual_seed(rank // 2)
        np.random.seed(rank % 2)
        random.seed(0)
        if victim is None or not MEMORY.comm.joined_late:
            # As for initial weights, which a replacement need not make.
            torch.rand(5, device=device)

        def body(iteration):
            draws[iteration] = torch.rand((), device=device).item(), np.random.rand()
            # Seeded alike everywhere, but the replicas draw different amounts from here on.
            for _ in range(1 + (iteration > 1) * (rank // 2)):
                last = random.random()
            draws[iteration] += (last,)
            model(batch(iteration, rank).to(device)).sum().backward()
            if iteration == 3:
                dist.barrier()
                die(victim)

        Replica(model, optim.SGD(model.parameters())).run(6, body)
        return draws[4], draws[5]

    results = assert_as_undisturbed(launch, PAIRS, 3, train, replica_size=2)
    assert results[2][1][0] == results[3][1][0] != results[0][1][0]


def test_a_replica_that_was_out_draws_alike_within_itself(launch, tmp_path):
    def script(_):
        model, draws = nn.Linear(8, 8), {}
        replica = Replica(model, optim.SGD(model.parameters()))
        torch.manual_seed(replica.index)
        random.seed(0)

        def body(iteration):
            draws[iteration] = torch.rand(()).item(), random.random()
            if iteration == 2:
                die(3)

        replica.run(4, body)
        wait_for_all(replica, tmp_path / "waits")
        replica.run(6, body)
        return draws[5]

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    of_replica, of_job = zip(*with_a_replacement(job, 3, script, tmp_path / "waits"), strict=True)
    assert of_replica[0] == of_replica[1] != of_replica[2] == of_replica[3]
    assert len(set(of_job)) == 1


@pytest.mark.parametrize("killed_in", [0, 2])
def test_a_rank_comes_back_though_dtensor_broadcasts_its_seed_in_a_body(launch, gpu, killed_in):
    def train(victim):
        rank = dist.get_rank()
        torch.manual_seed(0)
        model = nn.Sequential(nn.Dropout(), nn.Linear(8, 8)).cuda()
        mesh = init_device_mesh("cuda", (2, 2), mesh_dim_names=("replicate", "tp"))["tp"]
        parallel.parallelize_module(
            model[0], mesh, parallel.SequenceParallel(use_local_output=True)
        )
        # The broadcast gives all ranks the first one's seed.
        torch.manual_seed(rank)
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(4):
            if iteration == killed_in:
                die(victim)
            model(batch(iteration, rank).view(2, 3, 8).cuda()).square().mean().backward()
        return own_parts(model)

    disturbed = with_a_replacement(started(launch, PAIRS, replica_size=2), 3, lambda _: train(3))
    assert disturbed == started(launch, PAIRS, replica_size=2).run(lambda _: train(None))


def test_a_heal_fills_the_tensors_that_the_optimizer_has(launch, device):
    """The script sets the rate through its own tensor, and on a GPU the step is a CUDA graph."""

    def train(victim):
        torch.manual_seed(0)
        model, rate = nn.Linear(8, 8).to(device), torch.tensor(0.1, device=device)
        weights = list(model.parameters())
        optimizer = optim.AdamW(weights, lr=rate, capturable=device == "cuda")
        static = [torch.zeros_like(it) for it in weights]
        for weight, gradient in zip(weights, static, strict=True):
            weight.grad = gradient
        optimizer.step()
        if device == "cuda":
            with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
                optimizer.step()

        def update():
            torch._foreach_copy_(static, [it.grad for it in weights])
            graph.replay() if device == "cuda" else optimizer.step()

        for iteration in Replica(model, optimizer, update=update).iterations(6):
            rate.mul_(0.5)
            if iteration == 3:
                die(victim)
            model(batch(iteration, dist.get_rank()).to(device)).square().mean().backward()
        assert optimizer.param_groups[0]["lr"] is rate
        return own_parts(model), [it["step"].item() for it in optimizer.state.values()]

    first, second = assert_as_undisturbed(launch, [[0], [1]], 1, train)
    assert first == second and first[1] == [7, 7]


class Calibrated(nn.Module):
    """Takes a scale from one batch, and from then on halves its gradient by a hook."""

    def __init__(self):
        super().__init__()
        self.weight, self.is_calibrated = nn.Parameter(torch.ones(8)), False
        self.register_buffer("scale", torch.ones(1))

    def calibrate(self, inputs):
        if not self.is_calibrated:
            self.is_calibrated = True
            self.scale.resize_(8).copy_(inputs[0])
            self.weight.register_hook(lambda gradient: gradient / 2)


def test_an_abort_puts_a_module_s_attributes_and_hooks_back_with_its_buffers(launch):
    def train(_):
        model, gradients = Calibrated(), []
        for iteration in Replica(model, optim.SGD(model.parameters())).iterations(2):
            if iteration == 1:
                dist.barrier()
                die(1)
                model.calibrate(batch(1, 0))
            (model.weight * model.scale).sum().backward()
            gradients.append(model.weight.grad.tolist())
        return gradients[1:]

    job = started(launch, [[0], [1], [2]], max_missing=1)
    job.start(train)
    assert job.results([0, 2]) == [[[0] * 8, (batch(1, 0)[0] / 2).tolist()]] * 2


def as_part_of(module, function):
    """The function, as if PyTorch's module had defined it. It gets `dist` as an argument."""
    return types.FunctionType(function.__code__, {"__name__": module})


def test_the_calls_that_pytorch_makes_only_with_a_gpu_survive_a_fault(launch, tmp_path):
    """Imitates those of `SyncBatchNorm`, and the broadcast of DTensor's first random operation."""

    def norm(dist, statistics, of_all):
        dist.all_gather_into_tensor(of_all, statistics)
        dist.all_reduce(statistics)

    def spread(dist, seed):
        dist.broadcast(seed, 0)

    def script(_):
        rank, model, log = dist.get_rank(), nn.Linear(8, 8), {}
        replica = Replica(model, optim.SGD(model.parameters()))

        def body(iteration):
            if not _random._rng_tracker:
                as_part_of(_random.__name__, spread)(dist, torch.tensor(rank))
                _random._rng_tracker = object()
            if iteration == 1:
                die(1)
            total, of_all = torch.tensor([rank + 1.0]), torch.empty(1, 3)
            as_part_of("torch.nn.modules._functions", norm)(dist, total, of_all.view(-1))
            log[iteration] = of_all[0].tolist(), total.item()
            model(batch(iteration, rank)).sum().backward()

        replica.run(2, body)
        wait_for_all(replica, tmp_path / "waits")
        replica.run(3, body)
        return log

    job = started(launch, max_missing=1)
    first, second, third = with_a_replacement(job, 1, script, tmp_path / "waits")
    assert first[1] == third[1] == ([1, 0, 3], 4)
    assert first[2] == second[2] == third[2] == ([1, 2, 3], 6)


class Centred(nn.Module):
    """Subtracts a running mean that no `state_dict` has. It is no cache: nothing rebuilds it."""

    def __init__(self):
        super().__init__()
        self.weight, self.count = nn.Parameter(torch.ones(8)), 0
        self.register_buffer("mean", torch.zeros(8), persistent=False)

    def forward(self, inputs):
        self.count += 1
        self.mean = self.mean + (inputs.mean(0) - self.mean) / self.count
        return ((inputs - self.mean) * self.weight).square().mean()


class Shaped(nn.Module):
    """Caches a table, and knows its shape only by a tuple."""

    def __init__(self):
        super().__init__()
        self.weight, self.shape = nn.Parameter(torch.ones(8)), (1, 8)
        self.register_buffer("table", torch.ones(1, 8), persistent=False)

    def forward(self, inputs):
        # The replacement's first batch has the shape that it started with, and the donor has not.
        inputs = inputs[: 1 if torch.equal(inputs, batch(2, 0)) else None]
        if inputs.shape != self.shape:
            self.shape, self.table = tuple(inputs.shape), torch.ones(inputs.shape).cumsum(0)
        return (inputs * self.table * self.weight).square().mean()


class Halved(nn.Module):
    """Only half of its cache is in a buffer, so a heal must leave all of it alone."""

    def __init__(self):
        super().__init__()
        self.weight, self.length, self.sines = nn.Parameter(torch.ones(8)), 1, torch.zeros(1, 1)
        self.register_buffer("cosines", torch.ones(1, 1), persistent=False)

    def forward(self, inputs):
        if len(inputs) != self.length:
            angles = torch.arange(len(inputs))[:, None]
            self.length, self.cosines, self.sines = len(inputs), angles.cos(), angles.sin()
        return ((inputs * self.cosines + self.sines) * self.weight).square().mean()


def test_a_heal_keeps_unsaved_buffers_and_the_attributes_beside_them_together(launch):
    def train(victim):
        model = nn.ModuleList([Centred(), Shaped(), Halved()])
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(4):
            if iteration == 2:
                die(victim)
            sum(it(batch(iteration, 0)) for it in model).backward()
        return own_parts(model), model[0].mean.tolist(), model[0].count

    assert_as_undisturbed(launch, [[0], [1]], 1, train)


def test_a_model_may_have_an_expanded_buffer(launch):
    def train(victim):
        torch.manual_seed(0)
        model = nn.Linear(8, 1)
        model.register_buffer("places", torch.arange(4).expand(3, -1), persistent=False)
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(4):
            if iteration == 2:
                die(victim)
            model(batch(iteration, 0)).sum().backward()
        return own_parts(model), model.places.tolist()

    assert_as_undisturbed(launch, [[0], [1]], 1, train)


def test_a_running_mean_with_a_counter_is_broadcast_by_ddp_and_is_in_a_checkpoint(launch, tmp_path):
    def train(resumes):
        model, seen = Centred(), {}
        model.register_forward_pre_hook(lambda *_: seen.update({model.count: model.mean.tolist()}))
        ddp = nn.parallel.DistributedDataParallel(model)

        def on_commit(_):
            if replica.iteration == 2:
                replica.save_checkpoint(tmp_path)

        replica = Replica(ddp, optim.SGD(ddp.parameters(), lr=0.1), on_commit=on_commit)
        if resumes:
            replica.load_checkpoint(tmp_path)
        replica.run(4, lambda iteration: ddp(batch(iteration, replica.index)).backward())
        return own_parts(model), seen.get(2), seen.get(3)

    job = started(launch, [[0], [1]])
    first, second = job.run(lambda _: train(resumes=False))
    resumed = job.run(lambda _: train(resumes=True))
    assert resumed[0] == first
    assert resumed[1] == second == first


class Stretched(nn.Module):
    """Rescales its frequencies for a long batch, and then has that length as a tensor."""

    def __init__(self):
        super().__init__()
        self.weight, self.longest = nn.Parameter(torch.ones(8)), 2
        self.register_buffer("frequencies", torch.ones(8), persistent=False)

    def forward(self, length):
        if length > self.longest:
            self.longest, self.frequencies = torch.tensor(length), torch.ones(8) / length
        if length <= 2 < self.longest:
            self.longest, self.frequencies = 2, torch.ones(8)
        return (self.frequencies * self.weight).sum()


def test_a_heal_leaves_a_cache_alone_whose_length_has_become_a_tensor(launch):
    def train(victim):
        model = Stretched()
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.5)).iterations(4):
            if iteration == 2:
                die(victim)
            model(8 if iteration < 2 else 1).backward()
        return own_parts(model)

    assert_as_undisturbed(launch, [[0], [1]], 1, train)


class Standardised(nn.Module):
    """Has no buffer until it takes a scale from the first batch that it sees."""

    def __init__(self):
        super().__init__()
        self.weight, self.has_scale = nn.Parameter(torch.ones(8)), False

    def forward(self, inputs):
        if not self.has_scale:
            dist.all_reduce(scale := inputs.std(0), dist.ReduceOp.AVG)
            self.register_buffer("scale", scale, persistent=False)
            self.has_scale = True
        return (inputs * self.scale * self.weight).square().mean()


@pytest.mark.parametrize("killed_in", [1, 2])
def test_a_buffer_that_a_body_registers_is_undone_and_healed(launch, killed_in):
    def train(victim):
        model = Standardised()
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(4):
            if iteration == killed_in:
                dist.barrier()
                die(victim)
            if iteration:
                model(batch(iteration, dist.get_rank())).backward()
        return own_parts(model), model.scale.tolist()

    assert_as_undisturbed(launch, [[0], [1]], 1, train)


class Interleaved(optim.Optimizer):
    """Its two moments are the columns of one table, through which it decays them."""

    def __init__(self, weight):
        super().__init__([weight], {})
        self.weight, self.table = weight, torch.zeros(*weight.shape, 2)
        self.state[weight].update(first=self.table[..., 0], second=self.table[..., 1])

    @torch.no_grad()
    def step(self):
        self.table.mul_(0.5)
        self.weight.sub_(self.state[self.weight]["first"].add_(self.weight.grad))


def test_a_heal_fills_an_optimizer_s_views_of_a_larger_tensor(launch):
    def train(_):
        model = nn.Linear(1, 2, bias=False)
        nn.init.zeros_(model.weight)
        for iteration in Replica(model, Interleaved(model.weight)).iterations(4):
            if iteration == 2:
                die(1)
            model.weight.sum().backward()
        return model.weight.tolist()

    moments = [1, 1.5, 1.75, 1.875]
    assert with_a_replacement(started(launch, [[0], [1]]), 1, train) == [[[-sum(moments)]] * 2] * 2


def test_a_replica_that_first_takes_part_late_draws_as_those_that_were_seeded_like_it(
    launch, tmp_path
):
    def train(_):
        model, draws = nn.Linear(8, 8), {}
        torch.manual_seed(0)
        die(1)
        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(3, lambda _: torch.rand(4))
        wait_for_all(replica, tmp_path / "waits")
        replica.run(4, lambda iteration: draws.update({iteration: torch.rand(4).tolist()}))
        return draws[3]

    job = started(launch, [[0], [1]], max_missing=1)
    first, second = with_a_replacement(job, 1, train, tmp_path / "waits")
    assert first == second


@pytest.mark.parametrize("place", ["body", "on_commit"])
def test_a_seed_that_is_set_in_a_loop_lasts_for_one_iteration(launch, place):
    """So a replacement, which has missed that line, draws as an undisturbed rank does."""

    def train(victim):
        def reseed(now):
            if now == place and replica.iteration == 2:
                torch.manual_seed(9), random.seed(9), np.random.seed(9)

        def body(iteration):
            reseed("body")
            if iteration == 4:
                die(victim)
            draws[iteration] = torch.rand(()).item(), random.random(), np.random.rand()

        model, rank, draws = nn.Linear(8, 8), dist.get_rank(), {}
        torch.manual_seed(rank), random.seed(rank), np.random.seed(rank)
        optimizer = optim.SGD(model.parameters())
        replica = Replica(model, optimizer, on_commit=lambda _: reseed("on_commit"))
        replica.run(6, body)
        return *draws[4], *draws[5]

    first, second = assert_as_undisturbed(launch, [[0], [1]], 1, train)
    assert len({*first, *second}) == 12
