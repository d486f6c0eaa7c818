"""One process is the oracle for `Replica`, for every optimizer, type and layout.

A process takes seconds to start, so each layout is one job. Its model holds a small network for
each case, with an optimizer of its own. The job trains that once with a rank that is killed, stays
out for some iterations and is healed, and once more undisturbed.
"""

import inspect
from dataclasses import dataclass, field

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.distributed.tensor import DTensor, Shard, parallel  # noqa: E402
from torch_jobs import die, started, wait_for_all, with_a_replacement  # noqa: E402  # noqa: E402

from driftsum.torch import Replica  # noqa: E402

WIDTH, KILLED_IN, BACK_AFTER, ITERATIONS = 8, 2, 4, 8
# Each layout's ranks in a replica, and how many of those read different data.
LAYOUTS = {"plain": (1, 1), "ddp": (1, 1), "fsdp": (2, 2), "hsdp": (2, 2), "tp": (2, 1)}
ELEMENTWISE = [
    name
    for name, kind in vars(optim).items()
    if inspect.isclass(kind)
    and issubclass(kind, optim.Optimizer)
    # LBFGS is refused. The others need whole matrices or sparse gradients: see `cases`.
    and name not in ("Optimizer", "LBFGS", "Adafactor", "Muon", "SparseAdam")
]


class MasterWeights(optim.Optimizer):
    """SGD on a float32 copy of each weight."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        for weight in (it for it in group["params"] if it.grad is not None):
            master = self.state[weight].setdefault("master", weight.float())
            weight.copy_(master.sub_(weight.grad, alpha=group["lr"]))


@dataclass
class Case:
    optimizer: str
    dtype: torch.dtype
    network: str = "dense"
    options: dict = field(default_factory=dict)

    def optimize(self, network):
        kind = getattr(optim, self.optimizer, MasterWeights)
        wanted = {"lr": 0.01, "momentum": 0.9, "weight_decay": 0.1}
        wanted |= {"eps": 1e-3} if self.optimizer in ELEMENTWISE else {}
        known = inspect.signature(kind).parameters
        options = {name: value for name, value in wanted.items() if name in known}
        return kind(network.parameters(), **options | self.options)


def cases(layout):
    is_whole = layout in ("plain", "ddp")
    dtypes = [torch.float64] + [torch.float32, torch.bfloat16] * (layout != "tp")
    dtypes += [torch.float16] * (layout != "tp")
    found = [Case(name, dtype) for name in ELEMENTWISE for dtype in dtypes]
    found += [
        Case("AdamW", dtypes[0], options={it: True}) for it in ("foreach", "fused", "amsgrad")
    ]
    if layout != "tp":
        found += [Case("MasterWeights", torch.bfloat16)]
        found += [Case("AdamW", dtypes[0], network) for network in ("tied", "frozen")]
        found += [Case("AdamW", dtypes[0], network) for network in ("taught", "evaluated")]
        found += [Case("AdamW", dtypes[0], it) for it in ("cache grows", "cache shrinks")]
    if layout in ("fsdp", "hsdp"):
        found += [Case("AdamW", dtypes[0], "prefetched")]
    if is_whole:
        found += [Case("AdamW", torch.float32, it) for it in ("thawed", "refrozen", "sometimes")]
        found += [Case("Adafactor", dtype) for dtype in dtypes]
        found += [Case("Muon", torch.float32, "tied")] * hasattr(optim, "Muon")
        found += [Case("SparseAdam", torch.float32, "sparse")]
        # PyTorch's DDP can't put complex gradients into a backend's own memory.
        found += [Case("Adam", torch.complex64, "tied")] * (layout == "plain")
        found += [
            Case(name, dtype, "channels_last", {how: True})
            for name in ("SGD", "Adam", "AdamW", "Adagrad")
            for dtype in (torch.float32, torch.bfloat16)
            for how in ("foreach", "fused")
        ]
    return found


class Positions(nn.Module):
    """Caches a table, as rotary embeddings do, and knows its length only by an attribute."""

    def __init__(self):
        super().__init__()
        self.length = 1
        self.register_buffer("table", torch.ones(1), persistent=False)

    def forward(self, inputs, length):
        if length != self.length:
            self.length, self.table = length, torch.arange(length).cos()
        return inputs * self.table.sum()


class Network(nn.Module):
    def __init__(self, case):
        super().__init__()
        self.kind, self.dtype = case.network, case.dtype
        if self.kind == "channels_last":
            self.layers = nn.Sequential(nn.Conv2d(2, 5, 3), nn.Conv2d(5, 3, 2))
            self.layers.to(case.dtype, memory_format=torch.channels_last)
        elif self.kind == "sparse":
            self.layers = nn.Embedding(200, WIDTH, sparse=True)
        elif self.kind == "tied":
            first, last = (nn.Linear(WIDTH, WIDTH, False, dtype=case.dtype) for _ in range(2))
            last.weight = first.weight
            self.layers = nn.Sequential(first, nn.Tanh(), last)
        else:
            layers = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 16), nn.Tanh(), nn.Linear(16, WIDTH)
            self.layers = nn.Sequential(*layers).to(case.dtype)
            self.layers[1].weight.requires_grad_(self.kind not in ("frozen", "thawed"))
        self.positions = Positions() if self.kind.startswith("cache") else None
        # In a list, so that it is no part of the model.
        is_taught = self.kind == "taught"
        self.teachers = [nn.Linear(WIDTH, WIDTH, dtype=case.dtype) for _ in range(is_taught)]

    def forward(self, inputs, iteration, reader):
        inputs = inputs.to(self.dtype)
        if self.kind == "cache grows":
            # In the attempt that is aborted.
            inputs = self.positions(inputs, 2 + (iteration >= KILLED_IN))
        if self.kind == "cache shrinks":
            # Back to the first length, just as a replacement that knows no other is healed.
            inputs = self.positions(inputs, 1 + (iteration < BACK_AFTER))
        for teacher in self.teachers:
            with torch.no_grad():
                inputs = teacher(inputs)
        if self.kind == "channels_last":
            inputs = inputs.view(-1, 2, 4, 4)
        elif self.kind == "sparse":
            inputs = (inputs[0, 0].abs() * 30).long()
        elif self.kind in ("thawed", "refrozen") and iteration == KILLED_IN + 1:
            # The replacement never runs this line.
            self.layers[1].weight.requires_grad_(self.kind == "thawed")
        elif self.kind == "sometimes" and (iteration + reader) % 3:
            return self.layers[0](inputs).square().mean()
        return self.layers(inputs).abs().square().mean()


class Model(nn.ModuleList):
    def forward(self, *arguments):
        return sum(network(*arguments).double() for network in self)


def build(layout):
    torch.manual_seed(0)
    return Model(map(Network, cases(layout)))


def optimizers_and_update(layout, model):
    optimizers = [case.optimize(it) for case, it in zip(cases(layout), model, strict=True)]
    schedulers = [optim.lr_scheduler.LambdaLR(it, lambda i: 1 / (1 + i)) for it in optimizers]
    return optimizers, schedulers, lambda: [it.step() for it in (*optimizers, *schedulers)]


def batch(iteration, reader):
    draw = torch.Generator().manual_seed(iteration * 9 + reader)
    return torch.randn(4, 6, WIDTH, generator=draw)


def distribute(layout, model):
    if layout in ("plain", "ddp"):
        return nn.parallel.DistributedDataParallel(model) if layout == "ddp" else model
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "inside"))
    for network in model:
        if layout == "tp":
            plan = {"0": parallel.SequenceParallel(), "3": parallel.RowwiseParallel()}
            plan["1"] = parallel.ColwiseParallel(input_layouts=Shard(1))
            parallel.parallelize_module(network.layers, mesh["inside"], plan)
        else:
            fully_shard(network, mesh=mesh if layout == "hsdp" else mesh["inside"])
            for teacher in network.teachers:
                fully_shard(teacher, mesh=mesh["inside"], reshard_after_forward=False)
    return model


def train(layout, victim, marker):
    """Gives the replicas of each iteration that this rank applied, and each case's weights."""
    (size, readers), log = LAYOUTS[layout], {}
    wrapped = distribute(layout, model := build(layout))
    (first, *others), schedulers, update = optimizers_and_update(layout, model)
    replica = Replica(
        wrapped,
        first,
        state=[*others, *schedulers],
        update=update,
        on_commit=lambda commit: log.update({commit.iteration: commit.replicas}),
        bucket_bytes=2000,
    )

    def body(iteration):
        reader = dist.get_rank() * readers // size
        inputs = batch(iteration, reader)
        if layout == "tp":
            inputs = inputs.chunk(size, 1)[dist.get_rank() % size]
        loss = wrapped(inputs, iteration, reader)
        if iteration == KILLED_IN:
            die(victim)
        loss.backward()
        with torch.no_grad():
            for network in (it for it in model if it.kind == "evaluated"):
                network(inputs, iteration, reader)
        for network in (it for it in model if it.kind == "prefetched"):
            network.unshard(async_op=True)

    for count in (BACK_AFTER, ITERATIONS):
        for iteration in replica.iterations(count):
            body(iteration)
        wait_for_all(replica, marker)
    weights = [[whole(it) for it in network.parameters()] for network in model]
    return log, weights


def whole(weight):
    """As NumPy, since PyTorch would send a tensor through a shared file."""
    weight = (weight.full_tensor() if isinstance(weight, DTensor) else weight).detach()
    return (torch.view_as_real(weight) if weight.is_complex() else weight).double().numpy()


def mean(gradients):
    """Of one or two, rounded once, as the library does."""
    if not (used := [it for it in gradients if it is not None]):
        return None
    wide = torch.promote_types(used[0].dtype, torch.float32)
    total = sum((it.to(wide) for it in used[1:]), used[0].to(wide))
    return (total / len(gradients)).to(used[0].dtype)


def alone(layout, log):
    torch.set_num_threads(1)
    model, readers = build(layout), LAYOUTS[layout][1]
    *_, update = optimizers_and_update(layout, model)

    def of_reader(iteration, reader):
        model.zero_grad()
        model(batch(iteration, reader), iteration, reader).backward()
        return [it.grad for it in model.parameters()]

    def of_replica(iteration, replica):
        parts = [of_reader(iteration, replica * readers + it) for it in range(readers)]
        return [mean(it) for it in zip(*parts, strict=True)]

    for iteration in range(ITERATIONS):
        gradients = zip(*(of_replica(iteration, it) for it in log[iteration]), strict=True)
        for weight, parts in zip(model.parameters(), list(gradients), strict=True):
            weight.grad = mean(parts)
        update()
    return [[whole(it) for it in network.parameters()] for network in model]


def assert_as_alone(layout, results, survivor):
    log, weights = results[survivor]
    wrong = []
    for index, (case, expected) in enumerate(zip(cases(layout), alone(layout, log), strict=True)):
        # A shard's elements fall into other vector lanes, and its matrices are multiplied in parts.
        error = 0 if LAYOUTS[layout][0] == 1 else 1e-12 + 4 * torch.finfo(case.dtype).eps
        for number, (ours, its) in enumerate(zip(weights[index], expected, strict=True)):
            assert all((other[index][number] == ours).all() for _, other in results), case
            if not abs(ours - its).max() <= error:
                wrong.append(f"{case}: weight {number} is off by {abs(ours - its).max():.3g}")
    assert not wrong, "\n".join(wrong)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_case_trains_as_in_one_process_with_and_without_a_kill(launch, layout, tmp_path):
    size = LAYOUTS[layout][0]
    hosts = [list(range(size)), list(range(size, 2 * size))]
    job = started(launch, hosts, replica_size=size, max_missing=size)
    # The first replica's, since that one gives the initial weights and is compared with.
    victim, marker = size - 1, tmp_path / "waits"
    results = with_a_replacement(job, victim, lambda _: train(layout, victim, marker), marker)
    assert results[-1][0][KILLED_IN] == [1] and results[-1][0][BACK_AFTER] == [0, 1]
    assert_as_alone(layout, results, survivor=-1)

    assert_as_alone(layout, job.run(lambda _: train(layout, None, marker)), survivor=0)


def train_or_resume(layout, folder, resumes):
    """As `train`, with no fault. It writes a checkpoint half way, or begins from that."""
    (size, readers), log = LAYOUTS[layout], {}
    wrapped = distribute(layout, model := build(layout))
    (first, *others), schedulers, update = optimizers_and_update(layout, model)

    def on_commit(commit):
        log[commit.iteration] = commit.replicas
        if replica.iteration == BACK_AFTER:
            assert replica.save_checkpoint(folder) == (replica.index == 0)

    state = [*others, *schedulers]
    replica = Replica(wrapped, first, state=state, update=update, on_commit=on_commit)
    if resumes:
        replica.load_checkpoint(folder)
    for iteration in replica.iterations(ITERATIONS):
        reader = dist.get_rank() * readers // size
        inputs = batch(iteration, reader)
        if layout == "tp":
            inputs = inputs.chunk(size, 1)[dist.get_rank() % size]
        wrapped(inputs, iteration, reader).backward()
    return log, [[whole(it) for it in network.parameters()] for network in model]


@pytest.mark.parametrize("layout", ["plain", "hsdp", "tp"])
def test_every_case_resumes_from_a_checkpoint_as_if_it_had_trained_on(launch, layout, tmp_path):
    size = LAYOUTS[layout][0]
    job = started(launch, [list(range(size)), list(range(size, 2 * size))], replica_size=size)
    (log, expected), *_ = job.run(lambda _: train_or_resume(layout, tmp_path, resumes=False))
    results = job.run(lambda _: train_or_resume(layout, tmp_path, resumes=True))
    assert list(results[0][0]) == list(range(BACK_AFTER, ITERATIONS))
    for case, ours, its in zip(cases(layout), results[0][1], expected, strict=True):
        assert all((a == b).all() for a, b in zip(ours, its, strict=True)), case
    assert_as_alone(layout, [(log, weights) for _, weights in results], survivor=0)
