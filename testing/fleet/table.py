"""Where the time of a job on rails went, as Markdown. Times count from a step's last call."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterable
from statistics import mean

from .record import Record
from .whole_step import WholeStep


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def spread(values: Iterable[float]) -> str:
    """When half of the hosts had got there, when 90% had, and when the last one had."""
    values = list(values)
    return ", ".join(f"{quantile(values, it):.2f}" for it in (0.5, 0.9, 1)) if values else ""


def markdown(heading: list[str], rows: list[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(it)} |" for it in (heading, ["---"] * len(heading), *rows))


def bare_tcp(records: list[Record]) -> str:
    rates = [it.bare * 8e-6 for it in records if it.bare]
    if not rates:
        return "Bare TCP was not measured, so the limit is the floor."
    median, tenth, slowest = quantile(rates, 0.5), quantile(rates, 0.1), min(rates)
    return (
        f"Bare TCP on {len(rates)} of {len(records)} hosts, in Mbit/s each way: the median "
        f"{median:.0f}, the slowest tenth {tenth:.0f}, and the slowest {slowest:.0f}."
    )


def percents(shares: Iterable[float]) -> str:
    return ", ".join(f"{it * 100:.0f}" for it in shares) + "%"


def largest(seconds: dict[str, float], count: int) -> str:
    total = sum(seconds.values()) or 1
    names = sorted(seconds, key=seconds.__getitem__, reverse=True)[:count]
    return ", ".join(f"{it} {seconds[it] / total:.0%}" for it in names if seconds[it] > total / 200)


def received(step: WholeStep) -> dict[int, float]:
    """When each host had all its results. With no word from its agent, when its ranks had them."""
    calls = sorted(step.calls, key=lambda it: it.answered)
    return {it.host: it.answered for it in calls} | step.moments("received_all")


def phases(step: WholeStep) -> list[str]:
    wait, least = step.end - step.last, step.floor()
    limit = max(least, step.slowest_hosts_time(), 1e-6)
    committed = {it.host: it.returned for it in sorted(step.calls, key=lambda it: it.returned)}
    moments = step.moments("sent_all"), step.moments("received_all"), committed
    return [
        *(f"{it:.2f}" for it in (wait, least, limit, wait / limit)),
        *(spread(at - step.last for at in it.values()) for it in moments),
        f"{step.bytes_over_ideal():.2f}",
    ]


def shares(step: WholeStep) -> list[str]:
    end = quantile(received(step).values(), 0.9)
    hosts = (step.machine_shares(host, end) for host in step.hosts)
    *processors, nics = map(mean, zip(*hosts, strict=True))
    seconds: dict[str, float] = defaultdict(float)
    for host in step.entries:
        for cause, taken in step.causes(host, end).items():
            seconds[cause] += taken
    return [percents(processors), percents([nics]), largest(seconds, 10)]


def last_hosts(step: WholeStep) -> list[str]:
    times, cells = received(step), []
    for host in sorted(times, key=times.__getitem__, reverse=True)[:2]:
        *_, stolen, nics = step.machine_shares(host, times[host])
        causes = largest(step.causes(host, times[host]), 3) if host in step.entries else ""
        cells.append(f"host {host}, stolen {stolen:.0%}, NICs {nics:.0%}: {causes}")
    blamed: dict[int, float] = defaultdict(float)
    for culprit in (it for entry in step.entries.values() for it in entry["culprits"]):
        if "host" in culprit["who"]:
            blamed[culprit["who"]["host"]] += culprit["s"]
    awaited = []
    for host in sorted(blamed, key=blamed.__getitem__, reverse=True)[:3]:
        stolen = step.machine_shares(host, step.end)[3] if host in step.hosts else math.nan
        awaited.append(f"host {host} for {blamed[host]:.1f} s (stolen {stolen:.0%})")
    return ["; ".join(cells), ", ".join(awaited)]


PARTS = [
    (
        phases,
        "wait|floor|limit|limits|has sent all|has received all|has committed|bytes over ideal",
    ),
    (shares, "processors: agent, ranks, kernel, stolen|NICs busy|the agents' time"),
    (last_hosts, "the last to receive|most waited for, by all hosts together"),
]


def table(records: list[Record]) -> str:
    if not all(len(it.samples) > 1 for it in records):
        raise ValueError("the table needs a job that ran with --rails")
    numbers = range(max(len(it.steps) for it in records))
    steps = [WholeStep(records, n) for n in numbers if any(it.step(n).calls for it in records)]
    waits = [it.end - it.last for it in steps] or [math.nan]
    most_gb = max(it.most_bytes for it in records) / 1e9
    summary = (
        f"{bare_tcp(records)} The job took at most {most_gb:.2f} GB of a machine's memory. "
        f"The median step waited {quantile(waits, 0.5):.3f} s, "
        f"and the slowest 1% {quantile(waits, 0.99):.3f} s."
    )
    if rounds := [seconds for it in records for seconds in it.bare_tree_s]:
        median, slowest = quantile(rounds, 0.5), quantile(rounds, 0.99)
        summary += f" A bare tree of messages took {median:.3f} s and {slowest:.3f} s."
    tables = (
        markdown(["step", *heading.split("|")], [[str(it.number), *cells(it)] for it in steps])
        for cells, heading in PARTS
    )
    return "\n\n".join(["", summary, *tables])
