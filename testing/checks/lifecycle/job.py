"""A job's layout and settings, drawn from a seed, and what the documents say that it outlives."""

from __future__ import annotations

import itertools
import random
from collections.abc import Collection
from dataclasses import dataclass

PATIENCE, HOST_TIMEOUT, LONG_PAUSE = 2, 4, 30
# From here on, jobs are plain and under `--restart`, and half of their agents die again and again.
FIRST_HALVING_SEED = 1_000_000
# From here on, they are transactional and save themselves: see departures.py.
FIRST_SAVING_SEED = 2_000_000


@dataclass(frozen=True)
class Job:
    seed: int
    places: int  # Hosts that have ranks. Spares come on top.
    slots: int
    spares: int
    rails: int
    replica_size: int  # 0 in a plain job.
    max_missing: int
    launcher: str  # Its flag, or "" if the ranks are started by hand.
    replacements: bool  # Off as under DDP, where any loss starts a plain job again.
    timeout: int
    hang_timeout: int
    give_up_after: int
    compute: float
    length: int  # Of an array, in words.
    state_length: int

    @property
    def world(self) -> int:
        return self.places * self.slots

    @property
    def hosts(self) -> int:
        return self.places + self.spares

    @property
    def saves_itself(self) -> bool:
        return self.seed >= FIRST_SAVING_SEED

    @property
    def must_not_start_again(self) -> bool:
        """A plain job whose ranks are replaced singly needs `--restart-job` for that."""
        return self.launcher == "--restart" and self.replacements and not self.replica_size

    def ranks_at(self, places: Collection[int]) -> set[int]:
        return {rank for rank in range(self.world) if rank // self.slots in places}

    def holders(self, shard: int) -> range:
        return range(shard, self.world, self.replica_size)

    def can_commit_without(self, ranks: Collection[int]) -> bool:
        size = self.replica_size or 1
        missing = size * len({rank // size for rank in ranks})
        return missing <= self.max_missing and missing < self.world

    def hosts_to_commit(self) -> int:
        """The fewest hosts that can commit by themselves."""
        return self.places - max(
            count
            for count in range(self.places)
            for gone in itertools.combinations(range(self.places), count)
            if self.can_commit_without(self.ranks_at(gone))
        )

    def may_pass_over(self, absent: int) -> bool:
        """Whether the rest may go on although so many silent hosts could be alive."""
        # The run itself can replace a minority. Without replacements, a new one must form.
        if self.replacements and 2 * absent < self.places:
            return True
        if self.must_not_start_again:
            return False
        # If half of the places or fewer can commit, a run may have formed with only those.
        fewest = self.hosts_to_commit()
        places = fewest if self.replica_size and 2 * fewest <= self.places else self.places
        too_few_to_change_a_view = absent < (places // 2 + 1) // 2 + 1
        return too_few_to_change_a_view and absent < self.hosts_to_commit()


def draw(seed: int) -> Job:
    rng = random.Random(f"lifecycle {seed}")
    places, slots = rng.choice([2, 2, 3, 3, 4, 4, 4, 5, 6, 6, 7, 8]), rng.choice([1, 1, 2])
    is_halved = FIRST_HALVING_SEED <= seed < FIRST_SAVING_SEED
    places -= is_halved and places % 2
    world = places * slots
    launcher = rng.choice(["--restart-job"] * 4 + ["--restart"] * 3 + [""])
    sizes = [size for size in range(1, world) if world % size == 0]
    replica_size = rng.choice([0, 1, world, *rng.choices(sizes, k=5)])
    replacements = bool(replica_size or not launcher or rng.random() < 0.5)
    if is_halved:
        launcher, replica_size, replacements = "--restart", 0, True
    if seed >= FIRST_SAVING_SEED:
        launcher, replica_size, replacements = launcher or "--restart", replica_size or slots, True
    unit = replica_size or 1
    most = (world // unit - 1) * unit if replica_size else (world - 1) // 2
    has_long_pauses = rng.random() < 0.2
    timeout = 80 if has_long_pauses else 40
    return Job(
        seed=seed,
        places=places,
        slots=slots,
        spares=rng.randint(0, 3) if launcher else 0,
        rails=rng.choice([1, 2]),
        replica_size=replica_size,
        max_missing=min(most, rng.choice([0, 0, unit, 2 * unit, most])) if replacements else 0,
        launcher=launcher,
        replacements=replacements,
        timeout=timeout,
        hang_timeout=timeout // 2 if has_long_pauses else 8,
        give_up_after=timeout // 2 if has_long_pauses else rng.choice([10, 20]),
        compute=rng.choice([0.02, 0.05, 0.1]),
        length=rng.choice([1, 1000, 20_000]),
        state_length=rng.choice([1, 1000, 200_000]),
    )
