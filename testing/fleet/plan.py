"""What a job is to do. Every machine has the same plan but for `index`, and makes the same draw."""

from __future__ import annotations

import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

# Moving stragglers: this share of the NICs is slow, this share of the ranks is late, and a slow NIC
# keeps this share of its rate.
SLOW_NICS, LATE_RANKS, SLOW_RATE = 0.05, 0.05, 0.1
MOST_LATE_MS = 2000


class Fault(NamedTuple):
    step: int
    # `rank` kills the host's first rank, `host` all its processes, and `freeze` stops those.
    kind: str
    host: int
    # From the host's first call in that step.
    after_s: float

    @staticmethod
    def parse(text: str) -> Fault:
        step, kind, host, after_ms = text.split(":")
        if kind not in ("rank", "host", "freeze"):
            raise ValueError(kind)
        return Fault(int(step), kind, int(host), int(after_ms) / 1e3)


class RateChange(NamedTuple):
    step: int
    host: int
    after_s: float
    rail: int
    share: float


@dataclass
class Stragglers:
    changes: list[RateChange] = field(default_factory=list)
    # For each rank that is ever late, how late it is in each step.
    late_ms: dict[int, list[int]] = field(default_factory=dict)


@dataclass
class Plan:
    """The options of `run`, where each is described."""

    out: Path
    build: Path
    machines: list[str]
    index: int
    hosts: int
    ranks_per_host: int
    port: int
    seeds: int | None
    steps: int
    bytes: int
    buckets: int
    replicas: int | None
    compute_ms: int
    limit: int
    faults: list[Fault]
    rails: int | None
    mbit: int
    mtu: int
    bare_s: int | None
    bare_rounds: int | None
    moving_from: int | None
    moving_every: int
    onset_ms: int
    draw: int

    def __post_init__(self) -> None:
        self.all_hosts = range(len(self.machines) * self.hosts)
        self.own_hosts = self.all_hosts[self.index * self.hosts :][: self.hosts]
        self.world_size = len(self.all_hosts) * self.ranks_per_host
        if self.index not in range(len(self.machines)):
            raise ValueError(f"--index must be from 0 to {len(self.machines) - 1}")
        if self.world_size % (self.replicas or 1):
            raise ValueError(f"--replicas must divide the job's {self.world_size} ranks")
        if self.rails and (self.hosts > 1 or len(set(self.machines)) < len(self.machines)):
            raise ValueError("--rails needs a machine for each host: give --hosts 1")
        if (self.bare_s or self.bare_rounds) and not self.rails:
            raise ValueError("--bare-s and --bare-rounds need --rails")
        for fault in self.faults:
            if fault.host not in self.all_hosts or fault.step not in range(self.steps):
                raise ValueError(f"the job has no host {fault.host}, or no step {fault.step}")
        self.groups = self.world_size // self.replicas if self.replicas else 1

    def ranks_of(self, host: int) -> range:
        return range(host * self.ranks_per_host, (host + 1) * self.ranks_per_host)

    def port_of(self, host: int) -> int:
        """A machine that is named several times has a range of ports for each of its shares."""
        index, place = divmod(host, self.hosts)
        return self.port + self.machines[:index].count(self.machines[index]) * self.hosts + place

    def environment(self, addresses: list[str]) -> dict[str, object]:
        """What all ranks are told, if the machines' agents listen on these addresses."""
        seeds = self.all_hosts[: self.seeds]
        return {
            "DRIFTSUM_WORLD_SIZE": self.world_size,
            "DRIFTSUM_SEEDS": ",".join(
                f"{addresses[it // self.hosts]}:{self.port_of(it)}" for it in seeds
            ),
            "DRIFTSUM_JOB": self.out.stem,
            "DRIFTSUM_MAX_MISSING": max(self.groups, self.ranks_per_host) * len(self.faults),
            **({"DRIFTSUM_REPLICA_SIZE": self.groups} if self.replicas else {}),
            # The inputs are small whole numbers, which would compress far better than gradients.
            "DRIFTSUM_COMPRESS": "off",
            "FLEET_AGENT": (self.build / "driftsum").resolve(strict=True),
            "FLEET_STEPS": self.steps,
            "FLEET_BYTES": self.bytes,
            "FLEET_BUCKETS": self.buckets,
            "FLEET_GROUPS": self.groups,
            "FLEET_COMPUTE_MS": self.compute_ms,
        }

    def stragglers(self) -> Stragglers:
        drawn, draw, rails = Stragglers(), random.Random(self.draw), self.rails or 0
        first = self.steps if self.moving_from is None else self.moving_from
        nics = [(host, rail) for host in self.all_hosts for rail in range(rails)]
        before: dict[tuple[int, int], float] = {}
        for step in range(first, self.steps, self.moving_every):
            chosen = draw.sample(nics, round(len(nics) * SLOW_NICS))
            slow = {nic: draw.random() * self.onset_ms / 1e3 for nic in chosen}
            for (host, rail), after_s in (before | slow).items():
                share = SLOW_RATE if (host, rail) in slow else 1
                drawn.changes.append(RateChange(step, host, after_s, rail, share))
            before = slow
            for rank in draw.sample(range(self.world_size), round(self.world_size * LATE_RANKS)):
                # Most are late by little, and a few by much.
                delay = round(MOST_LATE_MS * min(1, 0.1 * draw.paretovariate(1.2)))
                delays = drawn.late_ms.setdefault(rank, [0] * self.steps)
                for late in range(self.steps)[step : step + self.moving_every]:
                    delays[late] = delay
        return drawn
