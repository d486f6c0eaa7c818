"""Ordinary training habits under `Replica` and faults, against one process that replays them.

    python -m testing.checks.trials.habits FOLDER SEED

The seed picks a bare model, DDP or FSDP2, and some of `HABITS`. All jobs shuffle through `Batches`,
log after each commit, and evaluate there and between epochs.
"""

from __future__ import annotations

import contextlib
import hashlib
import itertools
import os
import random
import sys
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, Dataset, DistributedSampler

import driftsum
import driftsum.torch
from testing.checks.trials import trial
from testing.checks.verify.arithmetic import _tree

HABITS = ["adam", "accumulate", "clip", "ema", "freeze", "norm", "own_rate", "rare_head", "loop"]
UNSHARDED_ONLY = {"accumulate", "clip", "ema", "freeze", "rare_head"}
# From seed 100, a job also has one of these, by its hundreds.
RARER = ["", "freeze_once", "eval_once", "workers", "decay_between", "freeze_between"]
EPOCH, ROWS, WIDTH = 20, 4, 64


def draw(seed: int) -> dict:
    rng, kind = random.Random(seed), ["bare", "ddp", "fsdp"][seed % 3]
    size = 2 if kind == "fsdp" else 1
    habits = {habit for habit in HABITS if rng.random() < 0.5}
    if rare := RARER[seed // 100]:
        habits = habits - {"freeze", "own_rate"} | {rare}
    return {
        "layout": [list(range(host * size, host * size + size)) for host in range(5)],
        "size": size,
        "rails": 2,
        "max_missing": size * rng.choice([1, 2] if rare else [0, 1, 2, 2]),
        "kind": kind,
        "habits": sorted(habits - UNSHARDED_ONLY if kind == "fsdp" else habits),
    }


def digest(tensors) -> str:
    data = b"".join(tensor.detach().contiguous().numpy().tobytes() for tensor in tensors)
    return hashlib.sha256(data).hexdigest()[:16]


def summary(weights: list[torch.Tensor]) -> dict:
    return {"weights": digest(weights)}


class Data(Dataset):
    """Each item also has a random number, as a random transform would draw."""

    def __init__(self) -> None:
        self.rows = torch.randn(333, WIDTH, generator=torch.Generator().manual_seed(1))

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, index: int):
        return self.rows[index], torch.rand(())


class Net(nn.Module):
    def __init__(self, habits: list[str]):
        super().__init__()
        self.first, self.last = nn.Linear(WIDTH, 512), nn.Linear(512, WIDTH)
        self.norm = nn.BatchNorm1d(512) if "norm" in habits else nn.Identity()
        self.drop = nn.Dropout(0.2)
        self.head = nn.Linear(WIDTH, WIDTH) if "rare_head" in habits else nn.Identity()

    def forward(self, rows: torch.Tensor, uses_head: bool = False) -> torch.Tensor:
        out = self.last(self.drop(self.norm(self.first(rows)).relu()))
        return self.head(out) if uses_head else out


class Training:
    """What a rank and the oracle have in common."""

    def __init__(self, job: dict, wrap: Callable = lambda net: net):
        torch.set_num_threads(1)
        torch.manual_seed(0)
        self.habits, self.net = job["habits"], Net(job["habits"])
        self.model, self.world = wrap(self.net), sum(map(len, job["layout"]))
        self.weights, self.micro = list(self.net.parameters()), 1 + ("accumulate" in self.habits)
        if "adam" in self.habits:
            self.optimizer = torch.optim.AdamW(self.weights, lr=1e-3)
        else:
            self.optimizer = torch.optim.SGD(self.weights, lr=0.02, momentum=0.9)
        self.parts = []
        if "own_rate" not in self.habits:
            self.parts.append(torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.999))
        self.ema = nn.Linear(512, WIDTH).requires_grad_(False)

    def loader(self, rank: int, workers: int = 0) -> DataLoader:
        sampler = DistributedSampler(Data(), self.world, rank)
        # Workers would otherwise start as ranks do here, and each import PyTorch again.
        forks = {"num_workers": workers, "multiprocessing_context": "fork"} if workers else {}
        return DataLoader(sampler.dataset, ROWS, sampler=sampler, drop_last=True, **forks)

    def backward(self, i: int, rank: int, batches: list, no_sync=contextlib.nullcontext) -> None:
        torch.manual_seed(i * self.world + rank)
        if "own_rate" in self.habits:
            self.optimizer.param_groups[0]["lr"] = 1e-3 / (1 + i % 7)
        if "freeze" in self.habits:
            self.net.first.requires_grad_(i // 7 % 2 == 0)
        if "freeze_once" in self.habits and i == 5:
            self.net.first.requires_grad_(False)
        if "eval_once" in self.habits and i == 5:
            self.net.drop.eval()
        for at, (rows, _) in enumerate(batches):
            with no_sync() if at + 1 < len(batches) else contextlib.nullcontext():
                out = self.model(rows, uses_head=(i + rank) % 9 == 0)
                nn.functional.mse_loss(out, rows.sin()).backward()

    def end_epoch(self) -> None:
        if "decay_between" in self.habits:
            self.optimizer.param_groups[0]["lr"] *= 0.9
        if "freeze_between" in self.habits:
            self.net.first.requires_grad_(not self.net.first.weight.requires_grad)

    def clip(self) -> None:
        if "clip" in self.habits:
            nn.utils.clip_grad_norm_(self.weights, 0.3)

    def update(self) -> None:
        self.optimizer.step()
        for scheduler in self.parts:
            scheduler.step()
        if "ema" in self.habits:
            self.ema.weight.lerp_(self.net.last.weight.detach(), 0.1)


def rank_main(job: dict, note: Callable) -> None:
    warnings.simplefilter("ignore")
    size = job["size"]
    os.environ["GLOO_SOCKET_IFNAME"] = f"rail{int(os.environ['DRIFTSUM_RANK']) % 2}"
    comm = driftsum.torch.init_process_group(replica_size=size, timeout=120)

    def shard(net: nn.Module) -> nn.Module:
        mesh = init_device_mesh("cpu", (5, size), mesh_dim_names=("replicate", "shard"))
        fully_shard(net.first, mesh=mesh)
        return fully_shard(net, mesh=mesh)

    def ddp(net: nn.Module) -> nn.Module:
        return nn.parallel.DistributedDataParallel(net, find_unused_parameters=True)

    it = Training(job, {"bare": lambda net: net, "ddp": ddp, "fsdp": shard}[job["kind"]])
    loader = it.loader(comm.rank, workers=2 * ("workers" in it.habits))
    batches = driftsum.torch.Batches(loader, per_iteration=it.micro)

    def log(place: str, number: int) -> None:
        """The mean says who is in it, and from which place in the program."""
        values = torch.zeros(it.world + 1, dtype=torch.float64)
        values[comm.rank], values[-1] = 1, number
        dist.all_reduce(values, dist.ReduceOp.AVG)
        objects = []
        # Only `on_commit` may gather, and gets nothing while a replica is out.
        with contextlib.suppress(driftsum.Incomplete):
            if place == "commit":
                own = [place, number, "x" * comm.rank]
                dist.all_gather_object(gathered := [None] * it.world, own)
                objects = gathered
        note("logged", place=place, number=number, mean=values.tolist(), objects=objects)

    def evaluate(place: str, number: int) -> None:
        drops = it.net.drop.training
        it.model.eval()
        with torch.no_grad():
            it.model(torch.ones(ROWS, WIDTH))
        log(place, number)
        it.model.train()
        it.net.drop.train(drops)

    def body(i: int) -> None:
        got = batches[i] if isinstance(batches[i][0], list) else [batches[i]]
        note("read", key=i, batch=digest(itertools.chain(*got)))
        it.backward(i, comm.rank, got, replica.no_sync)
        it.clip()

    def on_commit(commit: driftsum.torch.Commit) -> None:
        own = [weight.to_local() if size > 1 else weight for weight in it.net.parameters()]
        fields = {"replicas": list(commit.replicas), **summary([*own, it.ema.weight])}
        note(
            "commit", key=commit.iteration, whole=len(commit.replicas) * size == it.world, **fields
        )
        (evaluate if commit.iteration % 2 else log)("commit", commit.iteration)

    own_update = {"update": it.update} if "ema" in it.habits else {}
    replica = driftsum.torch.Replica(
        it.model, it.optimizer, state=[*it.parts, it.ema], on_commit=on_commit, **own_update
    )
    for epoch in itertools.count(1):
        if "loop" in it.habits:
            for i in replica.iterations(epoch * EPOCH):
                body(i)
        else:
            replica.run(epoch * EPOCH, body)
        drops = it.net.drop.training
        try:
            evaluate("epoch", epoch)
        except (driftsum.Incomplete, driftsum.AgentLost) as error:
            # Between loops, a rank is told of a loss in its own replica, and of no other.
            lost = {rank // size for rank in error.ranks}
            if isinstance(error, driftsum.Incomplete) and comm.replica not in lost:
                raise
            note("error", name=f"{type(error).__name__} between loops")
            it.model.train()
            it.net.drop.train(drops)
        it.end_epoch()


def epochs(loader: DataLoader) -> Iterator:
    for epoch in itertools.count():
        loader.sampler.set_epoch(epoch)
        yield from loader


def replay(job: dict, members: list[list[int]]) -> Iterator[list[dict]]:
    """Each shard's summary after each iteration, for one process that averages over `members`."""
    it, size = Training(job), job["size"]
    layout = [range(first, first + size) for first in range(0, it.world, size)]
    streams = [epochs(it.loader(rank)) for rank in range(it.world)]
    for i, replicas in enumerate(members):
        batches = [list(itertools.islice(stream, it.micro)) for stream in streams]
        grads = {}
        for rank in (rank for replica in replicas for rank in layout[replica]):
            it.optimizer.zero_grad()
            it.backward(i, rank, batches[rank])
            grads[rank] = [weight.grad for weight in it.weights]
        unused = []
        for at, weight in enumerate(it.weights):
            if not weight.requires_grad:
                continue
            if all(of_rank[at] is None for of_rank in grads.values()):
                unused.append(weight)
            zeros = torch.zeros_like(weight)
            own = {rank: zeros if grad[at] is None else grad[at] for rank, grad in grads.items()}
            means = {r: (sum(own[rank] for rank in layout[r]) / size).numpy() for r in replicas}
            mean = _tree([means.get(r) for r in range(len(layout))], "sum") / len(means)
            weight.grad = torch.from_numpy(mean).view_as(weight)
        for weight in unused:
            weight.grad = None
        it.clip()
        it.update()
        if (i + 1) % EPOCH == 0:
            it.end_epoch()
        shards = zip(*(weight.chunk(size) for weight in it.weights), strict=True)
        yield [summary([*shard, it.ema.weight]) for shard in shards]


def was_harmed(job: dict, events: list[dict], error: dict) -> bool:
    """Whether a fault has struck the rank's replica since the job was last whole."""
    earlier = [it for it in events if it["process"] == "faults" and it["at"] < error["at"]]
    since = max((it["at"] for it in earlier if it["event"] == "whole"), default=0)
    faults = [it for it in earlier if it["event"] == "fault" and it["at"] > since]
    replicas = {rank // job["size"] for it in faults for rank in it["ranks"]}
    return error["rank"] // job["size"] in replicas


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    commits, batches, failed_gathers = defaultdict(list), {}, Counter()
    for it in events:
        if it["event"] == "commit":
            commits[it["key"]].append(it)
        elif it["event"] == "read":
            if batches.setdefault((it["rank"], it["key"]), it["batch"]) != it["batch"]:
                yield f"{it['key']}: rank {it['rank']} got two different batches"
        elif it["event"] == "error" and not was_harmed(job, events, it):
            yield f"no fault explains {it}"
        elif it["event"] == "logged":
            *shares, number = it["mean"]
            if abs(number - it["number"]) > 1e-6 or abs(sum(shares) - 1) > 1e-6:
                yield f"a wrong mean: {it}"
            owed = [[it["place"], it["number"], "x" * rank] for rank in range(len(shares))]
            if it["objects"] not in ([], owed):
                yield f"objects from another place, or another rank: {it}"
            # Only a fault between the two calls can fail a gather that follows a mean of all.
            if it["place"] == "commit" and all(shares) and not it["objects"]:
                failed_gathers[it["rank"]] += 1
    if max(failed_gathers.values(), default=0) > sum(it["event"] == "fault" for it in events):
        yield f"gathers fail while every replica is present: {failed_gathers}"
    if sorted(commits) != list(range(len(commits))):
        yield "an iteration was skipped"
        return
    members, size = [commits[i][0]["replicas"] for i in range(len(commits))], job["size"]
    missing = [sum(map(len, job["layout"])) - size * len(replicas) for replicas in members]
    counts.update(steps=len(members), short=sum(map(bool, missing)))
    for i, owed in enumerate(replay(job, members)):
        for it in commits[i]:
            if it["replicas"] != members[i] or missing[i] > job["max_missing"]:
                yield f"{i}: rank {it['rank']} reports the replicas {it['replicas']}"
            want = owed[it["rank"] % size]
            if it["weights"] != want["weights"]:
                yield f"{i}: rank {it['rank']} has other weights than one process would: {job}"
                return


FORGERIES = [
    ("commit", "weights", lambda _: "0"),
    ("commit", "replicas", lambda replicas: replicas[1:]),
    ("error", "at", lambda _: 0),
    ("logged", "number", lambda number: number + 1),
    ("logged", "objects", lambda objects: [["elsewhere", 0], *objects[1:]]),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.habits"))
