"""What every rank calls, and with which bytes: a pure function of the seed."""

from __future__ import annotations

import functools
import hashlib
import random
from dataclasses import dataclass, replace

import numpy as np

INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
FLOATS = ["float16", "bfloat16", "float32", "float64"]
KINDS = ["all_reduce"] * 8 + ["reduce_scatter", "all_gather", "broadcast", "barrier"]
# See exchanges.py. A message's group has a name that begins with "line".
EXCHANGES = [
    "gather",
    "scatter",
    "all_to_all",
    "unequal_all_to_all",
    "unequal_all_gather",
    "message",
]
DIFFERING_BY_RANK = {"reduce_scatter", *EXCHANGES}
NEEDING_ALL = {"all_gather", *DIFFERING_BY_RANK}
# Arrays repeat with this period, so that the checker sums one period however long they are. It is
# prime, so that no misplaced chunk lands on a copy of itself.
PERIOD = 8191
POOL = 1 << 17


@dataclass(frozen=True)
class Call:
    group: str
    step: int
    kind: str
    dtype: str
    op: str
    size: int
    root: int
    specials: bool


class Workload:
    compute_seconds, warm_up_seconds = 0.02, 0.0
    # Whether some processes make their subgroups only inside their first iteration.
    late_groups = False
    kinds = KINDS
    blocking_chance, shared_chance = 0.4, 0.5

    def __init__(self, seed: int, world: int, max_bytes: int):
        self.seed, self.max_bytes = seed, max_bytes
        self.groups = {"world": list(range(world))}
        # Only a transactional job takes ranks back into subgroups, so the plain ones have none.
        self.replica_size = None if seed % 8 in (2, 3, 7) else 1
        self.shares_state = True
        if seed % 4 < 2:
            self.groups["even"] = list(range(0, world, 2))
            self.groups["odd"] = list(range(1, world, 2))
            self.groups["few"] = sorted({0, world // 2, world - 1})
        if seed % 8 == 6:
            self.groups["again"] = self.groups["world"]
        self._iterations: list[list[Call]] = []
        self._starts = [dict.fromkeys(self.groups, 0)]

    def calls(self, iteration: int) -> list[Call]:
        while len(self._iterations) <= iteration:
            rng = random.Random(f"{self.seed} {len(self._iterations)}")
            steps = dict(self._starts[-1])
            self._iterations.append(self._iteration(rng, steps))
            self._starts.append(steps)
        return self._iterations[iteration]

    def _iteration(self, rng: random.Random, steps: dict[str, int]) -> list[Call]:
        count, calls = rng.choice([1, 1, 2, 3, 5, 8, 40]), []
        others = rng.choices(["world", *self.groups], k=count - 1)
        names = ["world", *others]
        rng.shuffle(names)
        for name in names:
            calls.append(self._draw(rng, name, steps[name], self.max_bytes // count))
            steps[name] += 1
        return calls

    def first_steps(self, iteration: int) -> dict[str, int]:
        self.calls(iteration)
        return self._starts[iteration]

    def iteration_at(self, world_step: int) -> int:
        iteration = 0
        while self.first_steps(iteration + 1)["world"] <= world_step:
            iteration += 1
        return iteration

    def attempt(self, iteration: int, missing: list[int]) -> list[Call]:
        """An iteration's calls as a transaction makes them: from step 0, needing no absentee."""
        # Not by `calls`, which would make a newcomer draw every earlier iteration first.
        rng, calls = random.Random(f"{self.seed} {iteration}"), []
        for call in self._iteration(rng, dict.fromkeys(self.groups, 0)):
            ranks = self.groups[call.group]
            present = [index for index, rank in enumerate(ranks) if rank not in missing]
            if len(present) < len(ranks) and call.kind in NEEDING_ALL:
                if call.kind == "message":
                    continue
                call = replace(call, kind="all_reduce")
            if present:
                calls.append(replace(call, root=present[call.root % len(present)]))
        return calls

    def _draw(self, rng: random.Random, group: str, step: int, max_bytes: int) -> Call:
        kind, dtype = rng.choice(self.kinds), rng.choice(INTEGERS + FLOATS * 3)
        ranks = len(self.groups[group])
        most = max(1, max_bytes // storage(dtype).itemsize)
        near_power = (1 << rng.randrange(most.bit_length())) + rng.choice([-1, 0, 1])
        size = rng.choice([rng.randint(1, 70), near_power, rng.randint(1, most), most])
        if kind == "all_gather":
            size = size // ranks + 1
        if kind == "reduce_scatter":
            size = (size // ranks + 1) * ranks
        op = rng.choice(["sum", "sum", "sum", "avg", "avg", "min", "max"])
        size = 0 if kind == "barrier" else size
        return Call(group, step, kind, dtype, op, size, rng.randrange(ranks), rng.random() < 0.2)


def storage(dtype: str) -> np.dtype:
    return np.dtype("uint16" if dtype == "bfloat16" else dtype)


@functools.cache
def _pool(dtype: str, specials: bool) -> np.ndarray:
    # Built from a hash, so that machines with different versions of NumPy agree on it.
    noise = hashlib.shake_128(dtype.encode()).digest(POOL * 10)
    if dtype in INTEGERS:
        return np.frombuffer(noise, dtype, POOL)
    mantissas = np.frombuffer(noise, np.int64, POOL) / 2.0**63
    dice = np.frombuffer(noise, np.uint16, POOL, POOL * 8)
    # Magnitudes differ, so that the order of additions shows in the bits.
    values = np.ldexp(mantissas, dice.astype(np.int32) % 12 - 6)
    if specials:
        for face, value in enumerate([np.nan, -np.nan, np.inf, -np.inf, 6e4, 1e-7, 1e-41]):
            values[dice % 1021 == face] = value
        values[dice % 3 == 0] *= 0.0 if dtype == "float16" else 1e-300
    if dtype == "bfloat16":
        return (values.astype(np.float32).view(np.uint32) >> 16).astype(np.uint16)
    return values.astype(dtype)


def period(call: Call, salt: int) -> np.ndarray:
    """The start of a contribution. Every call of every process has a salt of its own."""
    start = salt % (POOL - PERIOD)
    with np.errstate(all="ignore"):
        return _pool(call.dtype, call.specials)[start : start + min(call.size, PERIOD)]


def repeat(start: np.ndarray, size: int) -> np.ndarray:
    return np.tile(start, size // PERIOD + 1)[:size]


def digest(array: np.ndarray) -> str:
    return hashlib.sha256(np.ascontiguousarray(array)).hexdigest()[:16]


def digest_of_values(call: Call, array: np.ndarray) -> str:
    """The documents say that a reduction has only one NaN, but not which: this hides which."""
    if call.dtype in INTEGERS or not call.specials or "reduce" not in call.kind:
        return digest(array)
    bits = array.view(f"u{array.itemsize}").copy()
    nans = (bits & 0x7FFF) > 0x7F80 if call.dtype == "bfloat16" else np.isnan(array)
    if len(np.unique(bits[nans])) > 1:
        return "several NaNs"
    bits[nans] = np.iinfo(bits.dtype).max
    return digest(bits)
