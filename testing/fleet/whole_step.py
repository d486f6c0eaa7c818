"""One step of a job on rails, put together from the records of all the hosts that finished it."""

from __future__ import annotations

import bisect
from collections import defaultdict
from typing import Any

from .floor import Group, floor
from .record import SAMPLE_S, Record, Sample


def totals_at(record: Record, at: float) -> Sample:
    samples = record.samples
    after = min(max(1, bisect.bisect(samples, at, key=lambda it: it.at)), len(samples) - 1)
    old, new = samples[after - 1 : after + 1]
    share = min(1, max(0, (at - old.at) / (new.at - old.at)))
    return Sample(*(a + share * (b - a) for a, b in zip(old, new, strict=True)))


def gained(record: Record, start: float, end: float) -> Sample:
    pairs = zip(totals_at(record, start), totals_at(record, end), strict=True)
    return Sample(*(new - old for old, new in pairs))


class WholeStep:
    def __init__(self, records: list[Record], number: int):
        self.number = number
        self.hosts = {it.index: it for it in records if it.step(number).calls}
        self.calls = [call for it in self.hosts.values() for call in it.step(number).calls]
        self.first = min(it.called for it in self.calls)
        self.last = max(it.called for it in self.calls)
        self.end = max(it.returned for it in self.calls)
        groups: dict[int, Group] = defaultdict(dict)
        for call in sorted(self.calls, key=lambda it: it.called):
            groups[call.group][call.host] = call.called
        self.groups, self.size = list(groups.values()), records[0].step_bytes
        # The agents' own accounts of this step.
        self.entries: dict[int, dict[str, Any]] = {}
        for host, record in self.hosts.items():
            called = max(it.called for it in record.step(number).calls)
            agents = record.timeline.get("hosts", [])
            ended = (it for agent in agents for it in agent["steps"] if it["answered"])
            if entry := next((it for it in ended if it["answered"] > called), None):
                self.entries[host] = entry

    def floor(self) -> float:
        return floor(self.size, self.groups, {host: it.rates for host, it in self.hosts.items()})

    def slowest_hosts_time(self) -> float:
        """The longest that bare TCP takes for one host's own inputs, or for its results."""
        times = [
            self.size * sum(host in group for group in self.groups) / record.bare
            for host, record in self.hosts.items()
            if record.bare
        ]
        return max(times, default=0)

    def bytes_over_ideal(self) -> float:
        start, end = self.first - SAMPLE_S, self.end + SAMPLE_S
        sent = sum(gained(it, start, end).sent for it in self.hosts.values())
        return sent / (2 * self.size * sum(len(it) - 1 for it in self.groups))

    def machine_shares(self, host: int, end: float) -> list[float]:
        """Its processors' shares for the agent, the ranks, the rest and others; then its NICs'."""
        record = self.hosts[host]
        used = gained(record, self.first, end)
        seconds = used.agents, used.ranks, used.busy - used.agents - used.ranks, used.stolen
        nics = used.sent / record.rates[0][1]
        return [it / (end - self.first) for it in (*(it / record.cores for it in seconds), nics)]

    def moments(self, name: str) -> dict[int, float]:
        """When each agent says that it reached a phase, such as `sent_all`."""
        return {host: it[name] for host, it in self.entries.items() if it[name]}

    def causes(self, host: int, end: float) -> dict[str, float]:
        """What the host's agent spent its time on until `end`, in seconds."""
        seconds: dict[str, float] = defaultdict(float)
        start = self.entries[host]["first_call"]
        for span in self.entries[host]["spans"]:
            share = min(1, max(0, (end - start) / max(span["until"] - start, 1e-9)))
            for cause, taken in span["time_s"].items():
                seconds[cause] += share * taken
            start = span["until"]
        return seconds
