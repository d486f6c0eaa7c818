"""`RailGroup` on Gloo, while slow NICs keep moving: no call may hang, and no element be wrong.

    python -m testing.checks.switches FOLDER SEED

The seed picks 2 to 5 hosts of 2 to 4 ranks, `ahead`, and whether two groups are used in turn. Sizes
are odd. Each rank is late and waits for its calls in a way of its own, and some are paused.
"""

from __future__ import annotations

import datetime
import functools
import itertools
import random
import sys
import time
import warnings
import zlib
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import torch
import torch.distributed as dist

import driftsum
import driftsum.torch

from . import trial
from .cluster import send
from .faults import Fault

MBIT, LONGEST = 600, 80_000
TYPES = [torch.float32, torch.float32, torch.bfloat16, torch.float16, torch.int64, torch.uint8]


def draw(seed: int) -> dict:
    rng = random.Random(seed)
    hosts, rails = rng.choice([(2, 2), (2, 4), (3, 3), (3, 4), (4, 3), (4, 4), (5, 2), (5, 3)])
    return {
        "layout": [list(range(host * rails, (host + 1) * rails)) for host in range(hosts)],
        "rails": rails,
        "max_missing": 0,
        "ahead": [None, 12, 4][seed % 3],
        "groups": 1 + seed % 2,
    }


@functools.cache
def table(rank: int) -> torch.Tensor:
    """Small whole numbers, whose sums are exact in every type and order."""
    generator = torch.Generator().manual_seed(rank)
    return torch.randint(40, (6 * LONGEST,), generator=generator, dtype=torch.uint8)


def call(job: dict, key: int, rank: int) -> tuple[str, torch.Tensor]:
    rng = random.Random(f"{job['seed']} {key}")
    kind = rng.choice(["all_reduce", "all_gather", "reduce_scatter"])
    length = rng.choice([1, 7, 16_385, *(rng.randrange(30_000, LONGEST) for _ in range(5))])
    length *= len(job["layout"]) if kind == "reduce_scatter" else 1
    return kind, table(rank)[rng.randrange(LONGEST) :][:length].to(rng.choice(TYPES), copy=True)


def checksum(tensor: torch.Tensor) -> int:
    return zlib.crc32(tensor.view(torch.uint8).numpy())


def rank_main(job: dict, note: Callable) -> None:
    torch.set_num_threads(1)
    warnings.showwarning = lambda message, *_: note("warned", text=str(message))
    comm = driftsum.init(timeout=120)
    hosts, (host, rail) = len(job["layout"]), divmod(comm.rank, job["rails"])
    store = dist.FileStore(job["store"], -1)

    def gloo(name: str, rank: int, size: int, nic: str) -> dist.ProcessGroupGloo:
        options = dist.ProcessGroupGloo._Options()
        options._devices = [dist.ProcessGroupGloo.create_device(interface=nic)]
        options._timeout = datetime.timedelta(seconds=120)
        return dist.ProcessGroupGloo(dist.PrefixStore(name, store), rank, size, options)

    groups = [
        driftsum.torch.RailGroup(
            gloo(f"across {at} {rail}", host, hosts, f"rail{rail}"),
            gloo(f"within {at} {host}", rail, job["rails"], "lo"),
            comm.group(range(comm.world_size)),
            ahead=job["ahead"],
        )
        for at in range(job["groups"])
    ]
    own, common, flying = random.Random(comm.rank), random.Random(job["seed"]), []
    for key in itertools.count():
        kind, tensor = call(job, key, comm.rank)
        group, out = common.choice(groups), tensor
        if kind == "all_reduce":
            work = group.all_reduce(tensor)
        else:
            length = len(tensor) * hosts if kind == "all_gather" else len(tensor) // hosts
            out = tensor.new_full((length,), 99)
            work = getattr(group, kind)(out, tensor)
        flying.append((key, work, out, tensor))
        if own.random() < 0.01:
            time.sleep(own.uniform(0, 0.2))
        depth = own.choice([0, 3, 30, 30, 30, 30, 30, 30])
        while len(flying) > depth:
            done, work, out, tensor = flying.pop(own.choice([0, 0, -1]))
            work.wait()
            slow = [list(group.slow) for group in groups]
            note("result", key=done, checksum=checksum(out), slow=slow, whole=True)
            # Both are the caller's again, so no other rank's result may depend on them now.
            out.fill_(77), tensor.fill_(77)


class JOB(trial.Trial):
    def __init__(self, folder: Path, job: dict, name: str):
        super().__init__(folder, job | {"store": str(folder / "store")}, name)
        for machine, rail in itertools.product(self.machines, range(self.rails)):
            machine.shape(rail, MBIT)

    def episode(self) -> None:
        nics = list(itertools.product(range(len(self.layout)), range(self.rails)))
        faults = [self.slow_nic(*nic) for nic in self.rng.sample(nics, self.rng.randint(1, 3))]
        faults += [self.freeze(self.rng.choice(self.machines))] * (self.rng.random() < 0.3)
        self.play(faults, [self.moment() / 3 for _ in faults])

    def slow_nic(self, host: int, rail: int) -> Fault:
        self.harm("slow", [host], [], rail=rail)
        self.machines[host].shape(rail, MBIT // self.rng.choice([4, 10, 30]))
        yield self.rng.uniform(0.3, 2)
        self.machines[host].shape(rail, MBIT)

    def freeze(self, machine) -> Fault:
        pids = [self.rng.choice(machine.processes())]
        self.harm("pause", [machine.number])
        send(pids, SIGSTOP)
        yield self.duration() / 2
        send(pids, SIGCONT)


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    torch.set_num_threads(1)

    @functools.lru_cache(64)
    def owed(key: int, rail: int) -> list[int]:
        kinds, tensors = zip(*(call(job, key, ranks[rail]) for ranks in job["layout"]), strict=True)
        whole = torch.cat(tensors) if kinds[0] == "all_gather" else sum(tensors[1:], tensors[0])
        parts = (
            whole.chunk(len(tensors)) if kinds[0] == "reduce_scatter" else [whole] * len(tensors)
        )
        return [checksum(part) for part in parts]

    results = [it for it in events if it["event"] == "result"]
    routes = [it["slow"] for it in results if it["rank"] == 0]
    counts["switches"] = sum(before != after for before, after in itertools.pairwise(routes))
    counts["steps"] = len(routes)
    for it in sorted(results, key=lambda it: it["key"]):
        host, rail = divmod(it["rank"], job["rails"])
        if it["checksum"] != owed(it["key"], rail)[host]:
            kind, tensor = call(job, it["key"], 0)
            yield f"{kind} of {len(tensor)} {tensor.dtype} is wrong: {it}"


FORGERIES = [("result", "checksum", lambda crc: crc ^ 1), ("result", "key", lambda key: key + 1)]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.switches"))
