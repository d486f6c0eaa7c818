"""Workloads of a sharded model, for the seeds from 3000."""

from __future__ import annotations

import random
from dataclasses import replace
from typing import NamedTuple

from testing.checks.workloads.workload import EXCHANGES, KINDS, Call, Workload


class Shape(NamedTuple):
    replica_size: int
    replicas: int
    host_size: int


class Mishap(NamedTuple):
    """What one rank does wrong in its first `times` attempts at an iteration."""

    kind: str
    rank: int
    times: int


# A replica is two hosts, one host, or one and a half.
SHAPES = [Shape(4, 4, 2), Shape(2, 5, 2), Shape(3, 4, 2), Shape(2, 4, 1), Shape(6, 4, 3)]
SHAPES += [Shape(4, 4, 4), Shape(1, 6, 2)]
SMALL_SHAPES = [Shape(2, 4, 2), Shape(2, 4, 1), Shape(1, 5, 1), Shape(3, 4, 2)]


class Sharded(Workload):
    """Layers that gather weights and scatter gradients inside a replica, and sum across them."""

    shapes, layers = SHAPES, [1, 1, 2, 4, 16]
    # The groups that may have one more call in an iteration, of any kind.
    spare_calls: tuple[str, ...] = ("world", "skew", "peers")
    mishap_chance = 0.05
    blocking_chance = 0.25

    @classmethod
    def shape(cls, seed: int) -> Shape:
        return cls.shapes[seed % 100 // 3 % len(cls.shapes)]

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        ranks, size = self.groups["world"], self.shape(seed).replica_size
        # The ranks of `skew` hold different shards, in different replicas.
        self.groups = {"world": ranks, "skew": ranks[:: size + 1]}
        self.groups |= {f"inside{i // size}": ranks[i : i + size] for i in ranks[::size]}
        self.groups |= {f"peers{i}": ranks[i::size] for i in range(size)}
        if size % 2 == 0:
            self.groups |= {f"tensor{i // 2}": ranks[i : i + 2] for i in ranks[::2]}
        self.replica_size = size
        self._starts = [dict.fromkeys(self.groups, 0)]

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        layer = [("inside", "all_gather"), ("tensor", None), ("inside", "reduce_scatter")]
        plan = [*layer, ("peers", "all_reduce")] * rng.choice(self.layers)
        for kind in rng.sample(self.spare_calls, rng.randint(0, len(self.spare_calls))):
            plan.insert(rng.randint(0, len(plan)), (kind, None))
        return self._calls(rng, plan, steps)

    def between(self, committed: int) -> list[Call]:
        """The calls outside any block, when so many iterations have committed."""
        rng = random.Random(f"between {self.seed} {committed}")
        count = rng.choice([0, 0, 1, 1, 4]) if committed else 2
        kinds = rng.choices(["inside", "inside", "peers", "world", "skew"], k=count)
        return self._calls(rng, [(kind, None) for kind in kinds], dict.fromkeys(self.groups, 0))

    def _calls(
        self, rng: random.Random, plan: list[tuple[str, str | None]], steps: dict[str, int]
    ) -> list[Call]:
        """All groups of a kind make the same call, so only the bits tell them apart."""
        calls = []
        for prefix, kind in plan:
            names = [name for name in self.groups if name.startswith(prefix)]
            while names:
                call = self._draw(rng, names[0], 0, self.max_bytes // len(plan))
                if kind in (None, call.kind):
                    break
            for name in names:
                calls.append(replace(call, group=name, step=steps[name]))
                steps[name] += 1
        return calls

    def mishap(self, iteration: int) -> Mishap | None:
        rng = random.Random(f"mishap {self.seed} {iteration}")
        kind, rank = rng.choice(["raise", "mismatch", "update"]), rng.choice(self.groups["world"])
        return Mishap(kind, rank, rng.randint(1, 2)) if rng.random() < self.mishap_chance else None


class Brief(Sharded):
    """For jobs that end after a few iterations."""

    shapes, layers = SMALL_SHAPES, [1, 2]
    mishap_chance = 0.0


class Bulky(Sharded):
    """Few ranks and large calls, for links that nothing slows down."""

    shapes, layers = [Shape(2, 4, 2), Shape(1, 4, 1)], [1, 1, 2]
    compute_seconds, mishap_chance = 0.0, 0.02


class Partnered(Sharded):
    """For replicas that also talk through another library, and so must run every body whole."""

    shapes, layers = [Shape(2, 4, 1), Shape(4, 4, 2), Shape(3, 5, 1), Shape(2, 5, 2)], [1, 2, 4]
    mishap_chance = 0.0

    def between(self, committed: int) -> list[Call]:
        return []


class Learning(Sharded):
    """Only its shape counts: learner.py makes no calls of its own."""

    shapes = (Shape(2, 4, 2), Shape(1, 5, 1), Shape(2, 4, 1), Shape(4, 4, 2))


class Subgroups(Workload):
    """A plain job whose groups overlap. A rank that has been out calls only the world."""

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        ranks = self.groups["world"]
        self.groups = {"world": ranks, "even": ranks[::2], "odd": ranks[1::2], "low": ranks[:5]}
        self.groups |= {"ends": [ranks[0], ranks[-1]], "again": ranks}
        self.replica_size = None
        self._starts = [dict.fromkeys(self.groups, 0)]


class WithExchanges(Workload):
    """Adds every call that gives ranks different results, and messages round a ring both ways."""

    kinds = KINDS[-6:] + [kind for kind in EXCHANGES if kind != "message"] * 2

    def __init__(self, seed: int, world: int, max_bytes: int):
        super().__init__(seed, world, max_bytes)
        # By name: the sender, the receiver and the tag.
        self.senders: dict[str, int] = {}
        for sender in range(world):
            for distance, tag in [(1, 0), (1, 1), (-1, 0), (world // 2, 0)]:
                pair = sorted([sender, receiver := (sender + distance) % world])
                self.groups[name := f"line{sender}-{receiver}-{tag}"] = pair
                self.senders[name] = pair.index(sender)
        self._starts = [dict.fromkeys(self.groups, 0)]

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        calls = super()._iteration(rng, steps)
        for name in rng.choices(list(self.senders), k=rng.choice([0, 4, 30])):
            calls.append(self._draw(rng, name, steps[name], self.max_bytes // 4))
            steps[name] += 1
        return calls

    def _draw(self, rng: random.Random, group: str, step: int, max_bytes: int) -> Call:
        call = super()._draw(rng, group, step, max_bytes)
        if group in self.senders:
            return replace(call, kind="message", root=self.senders[group])
        return call


class ShardedExchanges(WithExchanges, Sharded):
    spare_calls = ("world", "skew", "peers", "inside", "inside", "tensor")


class PlainExchanges(WithExchanges, Subgroups):
    pass


class ManyBuckets(ShardedExchanges):
    """Few ranks with many calls in flight, for links that nothing slows down."""

    shapes, layers = [Shape(2, 4, 2), Shape(1, 4, 1), Shape(2, 4, 1)], [2, 4, 8]
    compute_seconds, mishap_chance, blocking_chance = 0.0, 0.02, 0.05


class ManyGroups(PlainExchanges):
    """The same for a plain job."""

    compute_seconds, blocking_chance = 0.0, 0.05
