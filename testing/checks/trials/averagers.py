"""`Replica` with long bodies, in which a lost replica often aborts nothing, under frequent kills.

    python -m testing.checks.trials.averagers FOLDER SEED

The seed picks a bare model, DDP or HSDP, the type that gradients are summed in, and some of
`HABITS`. A layer's gradient is its sample, so each update says which samples it is the mean of.
"""

from __future__ import annotations

import contextlib
import itertools
import random
import sys
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader, DistributedSampler

import driftsum.torch
from testing.checks.trials import gradients, trial
from testing.checks.trials.habits import epochs

HABITS = ["accumulate", "sync_always", "clip", "scale", "recompute", "rare_layer"]
LAYERS, ROWS, WIDTH, NORM = 4, 2048, 8, 6.0
SAMPLES = torch.randint(-8, 9, (333, LAYERS, WIDTH), generator=torch.Generator().manual_seed(1))
# The error that roundings may cause, as a share of the largest element. A wrong divisor gives 0.2.
ERRORS = {"float32": 1e-3, "float16": 4e-3, "bfloat16": 3e-2}


def draw(seed: int) -> dict:
    rng, kind = random.Random(seed), ["bare", "hsdp", "ddp", "hsdp"][seed % 4]
    size, replicas = (2, 4) if kind == "hsdp" else (1, 5)
    return {
        "layout": [list(range(host * size, host * size + size)) for host in range(replicas)],
        "size": size,
        "rails": 2,
        "max_missing": 2 * size,
        "mbit": rng.choice([None, 500]),
        "kind": kind,
        "dtype": [*ERRORS][seed % 3],
        "habits": [habit for habit in HABITS if rng.random() < 0.5],
    }


def loader(job: dict, rank: int) -> DataLoader:
    sampler = DistributedSampler(SAMPLES, sum(map(len, job["layout"])), rank)
    return DataLoader(SAMPLES, sampler=sampler)


def depth(job: dict, i: int, rank: int) -> int:
    """How many layers a rank runs."""
    is_rare = "rare_layer" in job["habits"] and job["kind"] != "hsdp"
    return LAYERS - (is_rare and (i + rank) % 4 > 0)


class Layer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(ROWS, WIDTH))

    def forward(self, total: torch.Tensor, sample: torch.Tensor) -> torch.Tensor:
        time.sleep(0.015)
        return total + (self.weight * sample).sum()


class Net(nn.Sequential):
    def forward(self, samples: torch.Tensor, recomputes: bool) -> torch.Tensor:
        total = torch.zeros(())
        for layer, sample in zip(self, samples, strict=False):
            if recomputes:
                total = checkpoint(layer, total, sample, use_reentrant=False)
            else:
                total = layer(total, sample)
        return total


def wrap(job: dict, net: Net) -> nn.Module:
    dtype = getattr(torch, job["dtype"])
    if job["kind"] == "bare":
        return net.to(dtype)
    if job["kind"] == "ddp":
        return nn.parallel.DistributedDataParallel(net.to(dtype), find_unused_parameters=True)
    shape, policy = (len(job["layout"]), job["size"]), MixedPrecisionPolicy(dtype, dtype)
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replicate", "shard"))
    for module in [*net, net]:
        fully_shard(module, mesh=mesh, mp_policy=policy)
    return net


def rank_main(job: dict, note: Callable) -> None:
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    comm = driftsum.torch.init_process_group(replica_size=job["size"], timeout=120)
    habits, model = job["habits"], wrap(job, Net(*(Layer() for _ in range(LAYERS))))
    # With this decay, an update leaves each weight at minus its gradient.
    optimizer = torch.optim.SGD(model.parameters(), lr=1, weight_decay=1)
    scales = "scale" in habits and next(model.parameters()).dtype == torch.float32
    scaler = torch.amp.GradScaler("cpu", init_scale=4.0, enabled=scales)
    count = 1 + ("accumulate" in habits)
    batches = driftsum.torch.Batches(loader(job, comm.rank), per_iteration=count)

    def body(i: int) -> None:
        note("entered", key=i)
        for at, batch in enumerate(batches[i] if isinstance(batches[i], list) else [batches[i]]):
            syncs = at + 1 == count or ("sync_always" in habits and job["kind"] == "hsdp")
            if job["kind"] == "hsdp":
                [model.set_requires_gradient_sync, model.set_requires_all_reduce][i % 2](syncs)
            with contextlib.nullcontext() if syncs else replica.no_sync():
                loss = model(batch[0, : depth(job, i, comm.rank)], "recompute" in habits)
                scaler.scale(loss).backward()
        scaler.unscale_(optimizer)
        if "clip" in habits:
            nn.utils.clip_grad_norm_(model.parameters(), NORM * ROWS**0.5)

    def on_commit(commit: driftsum.torch.Commit) -> None:
        own = [it.to_local() if job["size"] > 1 else it for it in model.parameters()]
        if not all(it.eq(it[0]).all() for it in own):
            note("wrong", key=commit.iteration, text="a weight's rows differ")
        fields = {"replicas": list(commit.replicas), "weights": [it[0].tolist() for it in own]}
        is_whole = len(commit.replicas) == len(job["layout"])
        note("commit", key=commit.iteration, whole=is_whole, **fields)

    replica = driftsum.torch.Replica(model, optimizer, state=[scaler], on_commit=on_commit)
    replica.run(10**9, body)


def mean_gradient(job: dict, i: int, samples: list[torch.Tensor], replicas: list) -> torch.Tensor:
    ranks = [rank for rank in range(len(samples)) if rank // job["size"] in replicas]
    for rank in ranks:
        samples[rank][depth(job, i, rank) :] = 0
    mean = sum(samples[rank] for rank in ranks) / len(ranks)
    return mean * min(1, NORM / mean.norm()) if "clip" in job["habits"] else mean


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    commits, entries = defaultdict(list), defaultdict(Counter)
    for it in events:
        if it["event"] == "commit":
            commits[it["key"]].append(it)
        elif it["event"] == "entered":
            entries[it["key"]][it["rank"]] += 1
    if sorted(commits) != list(range(len(commits))):
        yield "an iteration was skipped"
        return
    streams = [epochs(loader(job, rank)) for rank in range(sum(map(len, job["layout"])))]
    count = 1 + ("accumulate" in job["habits"])
    for i, (first, *others) in sorted(commits.items()):
        if any(it[name] != first[name] for it in others for name in ("replicas", "weights")):
            yield f"{i}: the ranks differ: {commits[i]}"
        samples = [sum(itertools.islice(stream, count))[0] for stream in streams]
        owed = -mean_gradient(job, i, samples, first["replicas"])
        if all(depth(job, i, replica) < LAYERS for replica in first["replicas"]):
            # The layer has no gradient at all, so the optimizer leaves it alone.
            owed[-1] = torch.tensor(commits[i - 1][0]["weights"][-1]) if i else 0
        error = (torch.tensor(first["weights"]) - owed).abs().max() / owed.abs().max()
        if not error <= ERRORS[job["dtype"]]:
            yield f"{i}: not the mean of the members' samples, by {error:.3f}: {job}"
        own = [n for rank, n in entries[i].items() if rank // job["size"] in first["replicas"]]
        went_on = len(entries[i]) > len(own) and set(own) == {1}
        counts.update(steps=1, short=int(not first["whole"]), went_on=int(went_on))


JOB = gradients.Kills
FORGERIES = [
    ("commit", "weights", lambda weights: [[0.8 * it for it in row] for row in weights]),
    ("commit", "replicas", lambda replicas: replicas[1:]),
    ("commit", "key", lambda key: key + 1),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.averagers"))
