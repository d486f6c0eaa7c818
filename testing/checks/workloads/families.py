"""Workloads for what seeds below 1000 don't stress. A seed's hundreds name its family."""

from __future__ import annotations

import dataclasses
import random

from testing.checks.workloads import sharding
from testing.checks.workloads.workload import Call, Workload, storage

FAMILIES = {10: "heavy", 11: "rows", 12: "tiny", 13: "slowdown", 14: "grid"}
# These run the rank program of unruly.py, under the faults of storms.py.
STORMY = {15: "copying", 16: "few", 17: "crowd", 18: "emptied", 19: "leaving"}
# These run the rank program of trainer.py, under the faults of ambush.py.
TRAINING = {
    20: "ambush",
    21: "mesh",
    22: "flood",
    23: "rolling",
    24: "dawdling",
    25: "wide",
    26: "havoc",
    28: "sparse",
    29: "detour",
}
# This runs the rank program of encore.py.
ENCORE = {27: "encore"}
# These run the rank programs of transactor.py, under the faults of outages.py.
SHARDED = {
    30: "sharded",
    31: "endings",
    32: "unshaped",
    33: "subgroups",
    34: "partnered",
    35: "pytorch",
    36: "exchanges",
    37: "messages",
    38: "buckets",
    39: "groups",
}


def family_of(seed: int) -> str | None:
    return (FAMILIES | STORMY | TRAINING | ENCORE | SHARDED).get(seed // 100)


def workload(seed: int, world: int, max_bytes: int) -> Workload:
    plain = [None, "few", "crowd", "leaving", "ambush", "rolling", "wide", "encore"]
    kinds = dict.fromkeys(plain, Workload)
    kinds |= {"tiny": Tiny, "grid": Grid, "copying": Copying, "emptied": Pairs, "flood": Flood}
    kinds |= {"mesh": Mesh, "dawdling": Dawdling, "havoc": Dawdling, "sparse": Sparse}
    kinds["detour"] = Workload if seed % 2 else Dawdling
    kinds |= {
        "sharded": sharding.Sharded,
        "endings": sharding.Brief,
        "unshaped": Buckets if seed % 4 == 3 else sharding.Bulky,
        "subgroups": sharding.Subgroups,
        "partnered": sharding.Partnered,
        "pytorch": sharding.Learning,
        "exchanges": sharding.ShardedExchanges,
        "messages": sharding.PlainExchanges,
        "buckets": sharding.ManyBuckets,
        "groups": sharding.ManyGroups,
    }
    return kinds.get(family_of(seed), Buckets)(seed, world, max_bytes)


class Buckets(Workload):
    """A few large calls, so that faults strike while data is on its way."""

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        names = ["world", *rng.choices(["world", *self.groups], k=rng.choice([0, 0, 1, 3]))]
        most = max(4 << 20, self.max_bytes // rng.choice([1, 2, 4, 8]) // len(names))
        calls = []
        for name in names:
            while True:
                call = self._draw(rng, name, steps[name], min(most, self.max_bytes))
                size = call.size * (len(self.groups[name]) if call.kind == "all_gather" else 1)
                if size * storage(call.dtype).itemsize >= min(4 << 20, self.max_bytes) - 8:
                    break
            calls.append(call)
            steps[name] += 1
        return calls


class Copying(Buckets):
    """Blocking calls on ordinary arrays, which are still being copied while the network works."""

    compute_seconds = 0.3
    blocking_chance, shared_chance = 0.95, 0.0


class Tiny(Workload):
    """Steps of a few bytes with no compute between them: a pause misses thousands."""

    compute_seconds = 0.0

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        count = rng.choice([1] * 30 + [2, 300])
        calls = []
        for name in ["world", *rng.choices(["world", *self.groups], k=count - 1)]:
            calls.append(self._draw(rng, name, steps[name], 256))
            steps[name] += 1
        return calls


class Grid(Workload):
    """Data by tensor parallelism. All calls look alike, so a wrong step raises no `Mismatch`."""

    late_groups = True

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        ranks, width = self.groups["world"], 4
        self.groups = {"world": ranks}
        self.groups |= {f"tp{i // width}": ranks[i : i + width] for i in ranks[::width]}
        self.groups |= {f"dp{i}": ranks[i::width] for i in ranks[:width]}
        self.replica_size = width
        self._starts = [dict.fromkeys(self.groups, 0)]

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        order = ["tp", "tp", "dp"]
        order.insert(self.seed // 2 % 4, "world")
        calls, size = [], self.max_bytes // 16
        for name in (name for kind in order for name in self.groups if name.startswith(kind)):
            calls.append(Call(name, steps[name], "all_reduce", "float32", "sum", size, 0, False))
            steps[name] += 1
        return calls


class Pairs(Grid):
    """Groups of two, within a host and across hosts. Every third rank is in none of them."""

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        self.replica_size = 1
        self.groups = {"world": list(range(world))}
        for first in range(0, world, 3):
            self.groups[f"tp{first}"] = [first, first + 1]
            self.groups[f"dp{first}"] = sorted([first + 1, (first + 3) % world])
        self._starts = [dict.fromkeys(self.groups, 0)]


class Mesh(Workload):
    """Rows of three and their columns, in an order that changes, and that leaves some out."""

    late_groups = True

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        rng, ranks = random.Random(f"mesh {seed}"), self.groups["world"]
        # Hosts have three ranks too, so a shifted row lies on two of them.
        shift = rng.random() < 0.5 or family_of(seed) in ("havoc", "detour")
        shifted = ranks[shift:] + ranks[:shift]
        self.groups = {"world": ranks}
        self.groups |= {f"row{i // 3}": sorted(shifted[i : i + 3]) for i in ranks[::3]}
        self.groups |= {f"column{i}": ranks[i::3] for i in range(3)}
        self.alike, self.world_chance = rng.random() < 0.5, rng.choice([1, 1, 0.3])
        self.replica_size = 1
        self._starts = [dict.fromkeys(self.groups, 0)]

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        order = rng.choices(["row", "row", "column"], k=rng.randint(1, 4))
        if rng.random() < self.world_chance:
            order.insert(rng.randint(0, len(order)), "world")
        calls, size = [], self.max_bytes // 16
        for name in (name for kind in order for name in self.groups if name.startswith(kind)):
            alike = Call(name, steps[name], "all_reduce", "float32", "sum", size, 0, False)
            calls.append(alike if self.alike else self._draw(rng, name, steps[name], size * 4))
            steps[name] += 1
        return calls


class Dawdling(Mesh):
    """Newcomers take their time before the first call, so later ones overtake them."""

    warm_up_seconds = 0.8

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        self.alike = seed % 4 != 3


class Sparse(Dawdling):
    """Ranks with no call in most blocks or, with an odd seed, that share no state."""

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        for name in ("row1", "column1", "column2"):
            del self.groups[name], self._starts[0][name]
        self.shares_state, self.world_chance = seed % 2 == 0, 0.3


class Flood(Workload):
    """Hundreds of calls in flight, now and then more than there is room for, and some empty."""

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        count, calls = rng.choice([2, 3, 8, 30, 30, 200] * 12 + [4500]), []
        others = rng.choices(["world"] if count > 4096 else [*self.groups], k=count - 1)
        for name in ["world", *others]:
            call = self._draw(rng, name, steps[name], self.max_bytes // count)
            calls.append(dataclasses.replace(call, size=0) if rng.random() < 0.02 else call)
            steps[name] += 1
        return calls
