"""The floor of a step: a wait that no exact, uncompressed all-reduce can beat on the shaped rails.

The bounds are those of the lab's physical floor, which docs/internals/lab.md derives.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

# A group's hosts, each with the time of its last call.
Group = dict[int, float]
# From when on a link carries how many bytes a second.
Rates = list[tuple[float, float]]


def _finish(start: float, size: float, rates: Rates) -> float:
    ends = [since for since, _ in rates[1:]] + [math.inf]
    for (_, rate), end in zip(rates, ends, strict=True):
        if end > start:
            if size / rate <= end - start:
                break
            size, start = size - rate * (end - start), end
    return start + size / rate


def _together(links: Iterable[Rates]) -> Rates:
    gains: dict[float, float] = defaultdict(float)
    for rates in links:
        for (since, rate), (_, before) in zip(rates, [(0, 0), *rates], strict=False):
            gains[since] += rate - before
    total = 0.0
    return [(since, total := total + gains[since]) for since in sorted(gains)]


def floor(size: int, groups: list[Group], rates: dict[int, Rates]) -> float:
    """The least wait from the last call, if each group sums `size` bytes over the same NICs."""
    groups = [it for it in groups if len(it) > 1]
    # When each of a host's inputs can start to leave, and each of its results to arrive.
    starts: dict[tuple[int, str], list[float]] = defaultdict(list)
    by_hosts: dict[frozenset[int], list[Group]] = defaultdict(list)
    for group in groups:
        by_hosts[frozenset(group)].append(group)
        second, last = sorted(group.values())[-2:]
        for host, called in group.items():
            starts[host, "out"].append(called)
            starts[host, "in"].append(second if called == last else last)
    ends = [
        _finish(start, size * count, rates[host])
        for (host, _), times in starts.items()
        for count, start in enumerate(sorted(times, reverse=True), 1)
    ]
    for hosts, sharing in by_hosts.items():
        total = _together(rates[it] for it in hosts)
        for moment in {called for group in sharing for called in group.values()}:
            to_come = [sum(it >= moment for it in group.values()) for group in sharing]
            crossings = sum(len(hosts) + late - 2 for late in to_come if late)
            ends.append(_finish(moment, size * crossings, total))
    return max(ends, default=0) - max((max(it.values()) for it in groups), default=0)
