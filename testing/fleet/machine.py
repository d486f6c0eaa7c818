"""One machine's share of the job: it starts the ranks, strikes some, and notes what they say."""

from __future__ import annotations

import contextlib
import os
import resource
import select
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from .record import Record

# Thousands of ranks may each print the same error.
MOST_ERROR_BYTES = 50_000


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

    def __post_init__(self) -> None:
        self.all_hosts = range(len(self.machines) * self.hosts)
        self.world_size = len(self.all_hosts) * self.ranks_per_host
        if self.index not in range(len(self.machines)):
            raise ValueError(f"--index must be from 0 to {len(self.machines) - 1}")
        if self.world_size % (self.replicas or 1):
            raise ValueError(f"--replicas must divide the job's {self.world_size} ranks")
        for fault in self.faults:
            if fault.host not in self.all_hosts or fault.step not in range(self.steps):
                raise ValueError(f"the job has no host {fault.host}, or no step {fault.step}")

    def ranks_of(self, host: int) -> range:
        return range(host * self.ranks_per_host, (host + 1) * self.ranks_per_host)

    def port_of(self, host: int) -> int:
        """A machine that is named several times has a range of ports for each of its shares."""
        index, place = divmod(host, self.hosts)
        return self.port + self.machines[:index].count(self.machines[index]) * self.hosts + place

    def environment(self) -> dict[str, object]:
        seeds = self.all_hosts[: self.seeds]
        addresses = (f"{self.machines[it // self.hosts]}:{self.port_of(it)}" for it in seeds)
        groups = self.world_size // self.replicas if self.replicas else 1
        return {
            "DRIFTSUM_WORLD_SIZE": self.world_size,
            "DRIFTSUM_SEEDS": ",".join(addresses),
            "DRIFTSUM_JOB": self.out.stem,
            "DRIFTSUM_MAX_MISSING": max(groups, self.ranks_per_host) * len(self.faults),
            **({"DRIFTSUM_REPLICA_SIZE": groups} if self.replicas else {}),
            "FLEET_AGENT": (self.build / "driftsum").resolve(strict=True),
            "FLEET_STEPS": self.steps,
            "FLEET_BYTES": self.bytes,
            "FLEET_BUCKETS": self.buckets,
            "FLEET_GROUPS": groups,
            "FLEET_COMPUTE_MS": self.compute_ms,
        }


class Agent:
    """An agent that one of our ranks has started. Its descriptor outlasts any reuse of its id."""

    def __init__(self, pid: int):
        self.folder, self.descriptor, self.used_s = Path(f"/proc/{pid}"), os.pidfd_open(pid), 0.0

    def send_signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.descriptor, number)

    def usage(self) -> tuple[float, float, int]:
        """Processor seconds since the last call, megabytes of heap, and descriptors."""
        threads = self.folder.glob("task/*/schedstat")
        total_s = sum(int(it.read_text().split()[0]) for it in threads) / 1e9
        used_s, self.used_s = total_s - self.used_s, total_s
        heap_kb = int((self.folder / "status").read_text().split("RssAnon:")[1].split()[0])
        return used_s, heap_kb / 1e3, len(os.listdir(self.folder / "fd"))


class Machine:
    def __init__(self, plan: Plan):
        self.plan, self.record = plan, Record(plan.world_size)
        self.ranks: dict[int, subprocess.Popen[bytes]] = {}
        self.agents: dict[int, Agent] = {}
        self.struck: set[int] = set()
        self.planned = set(plan.faults)
        self.due: dict[Fault, float] = {}

    def run(self) -> Record:
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        lines, output = os.pipe()
        with self.plan.out.with_suffix(".err").open("wb") as errors:
            try:
                self.start_ranks(output, errors.fileno())
                self.follow(lines)
                self.record.failed = sum(code != 0 for code in self.exit_codes())
            finally:
                self.send_signal(signal.SIGKILL, list(self.agents), list(self.ranks))
                errors.truncate(min(os.fstat(errors.fileno()).st_size, MOST_ERROR_BYTES))
        return self.record

    def start_ranks(self, output: int, errors: int) -> None:
        plan, shared = self.plan, self.plan.environment()
        for host in range(plan.index * plan.hosts, (plan.index + 1) * plan.hosts):
            ours = shared | {"DRIFTSUM_HOST": f"h{host}", "DRIFTSUM_PORT": plan.port_of(host)}
            variables = os.environ | {name: str(value) for name, value in ours.items()}
            for rank in plan.ranks_of(host):
                self.ranks[rank] = subprocess.Popen(
                    [plan.build / "examples/fleet_rank"],
                    env=variables | {"DRIFTSUM_RANK": str(rank)},
                    stdout=output,
                    stderr=errors,
                )

    def follow(self, lines: int) -> None:
        deadline, rest = time.monotonic() + self.plan.limit, b""
        while time.monotonic() < deadline:
            if select.select([lines], [], [], 0.005 if self.due else 0.2)[0]:
                *whole, rest = (rest + os.read(lines, 1 << 16)).split(b"\n")
                for line in whole:
                    kind, rank, *words = line.decode().split()
                    self.note(kind, int(rank), words)
            elif None not in self.exit_codes() and not select.select([lines], [], [], 0)[0]:
                return
            for fault in [fault for fault, at in self.due.items() if at <= time.time()]:
                self.strike(fault)

    def note(self, kind: str, rank: int, words: list[str]) -> None:
        record, host = self.record, rank // self.plan.ranks_per_host
        if kind == "ready":
            record.started = max(record.started, float(words[0]))
            record.ready = max(record.ready, float(words[1]))
            record.readies += 1
            if host not in self.agents:
                self.agents[host] = Agent(int(words[2]))
        elif kind == "call":
            faults = {it for it in self.planned if (it.step, it.host) == (int(words[0]), host)}
            self.due |= {fault: float(words[1]) + fault.after_s for fault in faults}
            self.planned -= faults
        elif kind == "abort":
            record.step(int(words[0])).aborts += 1
        else:
            step = record.step(int(words[0]))
            times = (step.called, step.answered, step.returned)
            step.called, step.answered, step.returned = map(max, times, map(float, words[1:4]))
            group, missing, digest, wrong = map(int, words[4:])
            if (group, missing, digest) not in step.versions:
                step.versions.append((group, missing, digest))
            step.answers, step.wrong = step.answers + 1, step.wrong + wrong
            if rank == self.plan.ranks_of(host)[-1]:
                # The agent may have just been killed.
                with contextlib.suppress(OSError, IndexError):
                    step.agents.append(self.agents[host].usage())

    def strike(self, fault: Fault) -> None:
        del self.due[fault]
        ranks = list(self.plan.ranks_of(fault.host))
        hosts, ranks = ([], ranks[:1]) if fault.kind == "rank" else ([fault.host], ranks)
        self.send_signal(signal.SIGSTOP if fault.kind == "freeze" else signal.SIGKILL, hosts, ranks)
        self.struck.update(ranks)
        self.record.step(fault.step).faults.append((fault.kind, time.time()))

    def send_signal(self, number: int, hosts: list[int], ranks: list[int]) -> None:
        for host in hosts:
            self.agents[host].send_signal(number)
        for rank in ranks:
            self.ranks[rank].send_signal(number)

    def exit_codes(self) -> list[int | None]:
        return [it.poll() for rank, it in self.ranks.items() if rank not in self.struck]
