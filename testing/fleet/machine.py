"""One machine's share of the job: it starts the ranks, strikes some, and notes what they say."""

from __future__ import annotations

import contextlib
import json
import os
import resource
import select
import signal
import subprocess
import sys
import time

from . import meters
from .plan import Fault, Plan, RateChange
from .rails import Rails, address
from .record import SAMPLE_S, Call, Record, Sample

# Thousands of ranks may each print the same error.
MOST_ERROR_BYTES = 50_000
# A job that has not formed by then would only waste the machines.
FORMING_S = 90
LEAVING_S = 20


class Machine:
    def __init__(self, plan: Plan):
        self.plan, self.stragglers = plan, plan.stragglers()
        cores = len(os.sched_getaffinity(0))
        self.record = Record(plan.world_size, plan.index, cores, plan.bytes * plan.buckets)
        self.ranks: dict[int, subprocess.Popen[bytes]] = {}
        self.agents: dict[int, meters.Agent] = {}
        self.struck: set[int] = set()
        self.done: set[int] = set()
        self.planned: set[Fault | RateChange] = {*plan.faults, *self.stragglers.changes}
        self.due: dict[Fault | RateChange, float] = {}
        self.rails = Rails(plan) if plan.rails else None
        self.enter = self.rails.host.enter if self.rails else []
        self.shares = [1.0] * (plan.rails or 0)
        self.agents_time, self.ranks_time = meters.ProcessorTime(), meters.ProcessorTime()
        self.available_bytes = meters.available_bytes()

    def run(self) -> Record:
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        (lines, output), (ranks_input, hold) = os.pipe(), os.pipe()
        with self.plan.out.with_suffix(".err").open("wb") as errors:
            try:
                if self.rails:
                    self.note_rate(0)
                    self.measure_bare_tcp(errors.fileno())
                self.start_ranks(ranks_input, output, errors.fileno())
                self.follow(lines)
                if self.rails and self.living():
                    self.read_timeline(errors.fileno())
                os.close(hold)
                self.count_failures()
            finally:
                self.send_signal(signal.SIGKILL, list(self.agents), list(self.ranks))
                errors.truncate(min(os.fstat(errors.fileno()).st_size, MOST_ERROR_BYTES))
                if self.rails:
                    self.rails.close()
        return self.record

    def measure_bare_tcp(self, errors: int) -> None:
        plan = self.plan

        def figures(program: str, *arguments: object) -> list[float]:
            command = [*self.enter, sys.executable, "-m", f"{__package__}.{program}"]
            command += map(str, (plan.index, len(plan.machines), *arguments))
            printed = subprocess.run(command, stdout=subprocess.PIPE, stderr=errors).stdout
            return list(map(float, printed.split()))

        if plan.bare_s:
            self.record.bare = sum(figures("bare", plan.rails, plan.port + 1, plan.bare_s))
        if plan.bare_rounds:
            self.record.bare_tree_s = figures("bare_tree", plan.port + 2, plan.bare_rounds)

    def environment(self, host: int) -> dict[str, str]:
        plan = self.plan
        addresses = [address(it, 0) for it in plan.all_hosts] if self.rails else plan.machines
        ours = plan.environment(addresses)
        ours |= {"DRIFTSUM_HOST": f"h{host}", "DRIFTSUM_PORT": plan.port_of(host)}
        if self.rails:
            ours["DRIFTSUM_NICS"] = ",".join(self.rails.names)
        return os.environ | {name: str(value) for name, value in ours.items()}

    def start_ranks(self, ranks_input: int, output: int, errors: int) -> None:
        for host in self.plan.own_hosts:
            variables = self.environment(host)
            for rank in self.plan.ranks_of(host):
                late_ms = " ".join(map(str, self.stragglers.late_ms.get(rank, [])))
                self.ranks[rank] = subprocess.Popen(
                    [*self.enter, self.plan.build / "examples/fleet_rank"],
                    env=variables | {"DRIFTSUM_RANK": str(rank), "FLEET_LATE_MS": late_ms},
                    stdin=ranks_input,
                    stdout=output,
                    stderr=errors,
                )

    def follow(self, lines: int) -> None:
        """Returns when every rank has made its steps or has ended, or the time is up."""
        began, rest = time.monotonic(), b""
        while time.monotonic() < began + self.limit_s():
            if select.select([lines], [], [], 0.005 if self.due else SAMPLE_S / 4)[0]:
                *whole, rest = (rest + os.read(lines, 1 << 16)).split(b"\n")
                for line in whole:
                    kind, rank, *words = line.decode().split()
                    self.note(kind, int(rank), words)
            elif self.living() <= self.done and not select.select([lines], [], [], 0)[0]:
                return
            for event in [event for event, at in self.due.items() if at <= time.time()]:
                del self.due[event]
                self.strike(event) if isinstance(event, Fault) else self.change_rate(event)
            self.sample()

    def limit_s(self) -> float:
        return self.plan.limit if self.record.readies else min(self.plan.limit, FORMING_S)

    def note(self, kind: str, rank: int, words: list[str]) -> None:
        record, host = self.record, rank // self.plan.ranks_per_host
        if kind == "ready":
            record.started = max(record.started, float(words[0]))
            record.ready = max(record.ready, float(words[1]))
            record.readies += 1
            if host not in self.agents:
                self.agents[host] = meters.Agent(int(words[2]))
        elif kind == "call":
            events = {it for it in self.planned if (it.step, it.host) == (int(words[0]), host)}
            self.due |= {event: float(words[1]) + event.after_s for event in events}
            self.planned -= events
        elif kind == "abort":
            record.step(int(words[0])).aborts += 1
        elif kind == "done":
            self.done.add(rank)
        else:
            step = record.step(int(words[0]))
            group, missing, digest, wrong = map(int, words[4:])
            step.calls.append(Call(host, group, *map(float, words[1:4])))
            if (group, missing, digest) not in step.versions:
                step.versions.append((group, missing, digest))
            step.wrong += wrong
            if rank == self.plan.ranks_of(host)[-1]:
                # The agent may have just been killed.
                with contextlib.suppress(OSError, IndexError):
                    step.agents.append(self.agents[host].usage())

    def sample(self) -> None:
        record, now = self.record, round(time.time(), 3)
        if self.rails and (not record.samples or now >= record.samples[-1].at + SAMPLE_S):
            agents = self.agents_time.read(it.pid for it in self.agents.values())
            ranks = self.ranks_time.read(it.pid for it in self.ranks.values())
            totals = agents, ranks, *meters.busy_and_stolen(), *self.rails.moved()
            record.samples.append(Sample(now, *totals))
            taken = self.available_bytes - meters.available_bytes()
            record.most_bytes = max(record.most_bytes, taken)

    def change_rate(self, change: RateChange) -> None:
        assert self.rails
        before = time.time()
        self.rails.shape(change.rail, change.share)
        self.shares[change.rail] = change.share
        # The floor must never be too high, so a rise counts from its start and a fall from its end.
        self.note_rate(before if change.share == 1 else time.time())

    def note_rate(self, since: float) -> None:
        self.record.rates.append((since, sum(self.shares) * self.plan.mbit * 125e3))

    def strike(self, fault: Fault) -> None:
        ranks = list(self.plan.ranks_of(fault.host))
        hosts, ranks = ([], ranks[:1]) if fault.kind == "rank" else ([fault.host], ranks)
        self.send_signal(signal.SIGSTOP if fault.kind == "freeze" else signal.SIGKILL, hosts, ranks)
        self.struck.update(ranks)
        self.record.step(fault.step).faults.append((fault.kind, time.time()))

    def read_timeline(self, errors: int) -> None:
        command = [*self.enter, f"{self.plan.build}/driftsum", "timeline", "--json", "--local"]
        variables = self.environment(self.plan.index)
        printed = subprocess.run(command, env=variables, stdout=subprocess.PIPE, stderr=errors)
        self.record.timeline = json.loads(printed.stdout or "{}")

    def count_failures(self) -> None:
        deadline = time.monotonic() + LEAVING_S
        for rank in self.living() & self.done:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.ranks[rank].wait(deadline - time.monotonic())
        codes = [it.poll() for rank, it in self.ranks.items() if rank not in self.struck]
        self.record.failed = sum(code != 0 for code in codes)

    def send_signal(self, number: int, hosts: list[int], ranks: list[int]) -> None:
        for host in hosts:
            self.agents[host].send_signal(number)
        for rank in ranks:
            self.ranks[rank].send_signal(number)

    def living(self) -> set[int]:
        return {rank for rank, it in self.ranks.items() if it.poll() is None} - self.struck
