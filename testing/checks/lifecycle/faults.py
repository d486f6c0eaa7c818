"""The harm that can be done to a site. Each fault yields how long to wait, and then repairs.

A fault's note says whose processes it `kills`, which it `stops`, which hosts it `silences`, and
whose agents it `ends`. The verifier needs to know nothing else about it.
"""

from __future__ import annotations

import contextlib
import heapq
import itertools
import time
from collections.abc import Iterator, Sequence
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from testing.checks.faults.cluster import address, send

from .site import Process, Site

Fault = Iterator[float]
_tables = (f"fault{number}" for number in itertools.count())


def play(site: Site, faults: Sequence[tuple[float, Fault]]) -> None:
    """Runs the faults side by side, each after its delay."""
    queue = sorted((time.time() + delay, index) for index, (delay, _) in enumerate(faults))
    while queue:
        due, index = heapq.heappop(queue)
        site.wait(due - time.time())
        if (seconds := next(faults[index][1], None)) is not None:
            heapq.heappush(queue, (time.time() + seconds, index))


@contextlib.contextmanager
def noted(site: Site, kind: str, **harm: object) -> Iterator[None]:
    began = site.note("fault", kind=kind, **harm)
    yield
    site.note("over", began=began)


def processes(site: Site, hosts: Sequence[int]) -> list[int]:
    return [pid for host in hosts for pid in site.machines[host].processes()]


def power_cut(site: Site, hosts: list[int], seconds: float) -> Fault:
    hosts = [host for host in hosts if not site.machines[host].scrapped]
    pids = processes(site, hosts)
    with noted(site, "power_cut", kills=pids, silences=hosts, ends=hosts, boots=hosts):
        send(pids, SIGSTOP)  # So that none sees another die.
        for host in hosts:
            site.machines[host].scrap()
        yield seconds
        for host in hosts:
            site.wait(5, until=lambda host=host: host not in site.launchers)  # type: ignore[misc]
            if not site.is_lost:
                site.boot(host)


def kill_agents(site: Site, hosts: list[int]) -> Fault:
    pids = [pid for host in hosts for pid in site.agents(host)]
    with noted(
        site, "kill_all_agents" if len(hosts) == site.job.hosts else "kill_agents", ends=hosts
    ):
        send(pids, SIGKILL)
        yield 0


def kill_ranks(site: Site, victims: list[Process]) -> Fault:
    pids = [victim.pid for victim in victims]
    with noted(site, "kill_ranks", kills=pids):
        send(pids, SIGKILL)
        yield 0


def end_launcher(site: Site, host: int, is_drain: bool, seconds: float) -> Fault:
    if (launcher := site.launchers.get(host)) is None:
        return
    kind, pids = "drain" if is_drain else "kill_launcher", processes(site, [host])
    with noted(site, kind, kills=pids, ends=[host], boots=[host]):
        launcher.send_signal(SIGTERM if is_drain else SIGKILL)
        yield seconds
        deadline = time.time() + site.job.timeout
        while site.launchers.get(host) is launcher and time.time() < deadline:
            yield 0.1
        if site.launchers.get(host) is launcher:
            site.note("outlived_its_signal", host=host)
        elif not (host in site.launchers or site.machines[host].scrapped or site.is_lost):
            site.launch(host)


def pause(site: Site, hosts: list[int], what: str, seconds: float) -> Fault:
    """`what` is "host", "agent", "launcher" or "rank"."""
    pids = {
        "host": lambda: processes(site, hosts),
        "agent": lambda: [pid for host in hosts for pid in site.agents(host)],
        "launcher": lambda: [it.pid for host, it in site.launchers.items() if host in hosts],
        "rank": lambda: [it.pid for it in site.living.values() if it.host in hosts][:1],
    }[what]()
    stops, silences = pids if what == "rank" else [], hosts if what in ("host", "agent") else []
    with noted(site, f"pause_{what}", stops=stops, silences=silences, seconds=seconds):
        send(pids, SIGSTOP)
        yield seconds
        send(pids, SIGCONT)


def hang(site: Site, victims: list[Process], seconds: float) -> Fault:
    files = [site.folder / f"hang-{victim.pid}" for victim in victims]
    with noted(site, "hang", stops=[victim.pid for victim in victims]):
        for file in files:
            file.touch()
        yield seconds
        for file in files:
            file.unlink(missing_ok=True)


def _filter(site: Site, rules: dict[int, str], seconds: float) -> Fault:
    table, machines = next(_tables), {host: site.machines[host] for host in rules}
    for host, machine in machines.items():
        machine.filter(table, rules[host])
    yield seconds
    for machine in machines.values():
        machine.filter(table, None)


def _from(site: Site, hosts: Sequence[int]) -> str:
    sources = [address(host, rail) for host in hosts for rail in range(site.job.rails)]
    return f"ip saddr {{ {','.join(sources)} }}"


def split(site: Site, side: list[int], how: str, seconds: float) -> Fault:
    """`how` is "split", "one_way", or "resets" for a firewall that answers for the other side."""
    rest = [host for host in range(site.job.hosts) if host not in side]
    verdict = "meta l4proto tcp reject with tcp reset" if how == "resets" else "drop"
    rules = dict.fromkeys(side, f"{_from(site, rest)} {verdict}")
    if how != "one_way":
        rules |= dict.fromkeys(rest, f"{_from(site, side)} {verdict}")
    with noted(site, how, side=side, silences=side + rest):
        yield from _filter(site, rules, seconds)


def dead_cable(site: Site, host: int, rail: int, seconds: float) -> Fault:
    with noted(site, "dead_cable", host=host, rail=rail):
        yield from _filter(site, {host: f"iifname rail{rail} drop"}, seconds)


def stray_resets(site: Site, host: int, seconds: float) -> Fault:
    rule = "tcp flags & syn == 0 numgen random mod 100 < 3 reject with tcp reset"
    with noted(site, "stray_resets", host=host):
        yield from _filter(site, {host: rule}, seconds)
