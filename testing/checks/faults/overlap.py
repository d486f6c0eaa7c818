"""Jobs of families.py: every NIC is shaped, and crashes strike while traffic is being rerouted."""

from __future__ import annotations

import itertools
import random
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from testing.checks.faults.cluster import Machine, address, send
from testing.checks.faults.job import Fault, Job
from testing.checks.workloads.families import family_of

# Hosts, the most ranks of one, megabytes of an iteration, and Mbit/s of a host.
SHAPES = {
    "heavy": ([5, 6, 8], 2, [32, 64], 4000),
    "rows": ([33, 34, 35, 36], 1, [4, 8], 600),
    "tiny": ([5, 6], 2, [0.001], 2000),
    "slowdown": ([5, 7, 9], 2, [4, 8], 1000),
    "grid": ([8, 12], 2, [0.01, 1, 8], 2000),
}


def draw_shaped_job(seed: int) -> dict:
    rng, family = random.Random(f"job {seed}"), family_of(seed)
    hosts, most, megabytes, mbit = SHAPES[str(family)]
    sizes = [rng.randint(1, most) for _ in range(rng.choice(hosts))]
    if family == "grid":
        # With an odd seed, each tensor group is one host.
        sizes = [4] * 5 if seed % 2 else [2] * len(sizes)
    ranks = iter(range(sum(sizes)))
    shares = rng.choice([[1, 1], [1, 1, 1, 1], [1, 10], [30, 5, 1]])
    rates = [[mbit * share // sum(shares) for share in shares] for _ in sizes]
    if family != "slowdown" and rng.random() < 0.5:
        # One host's fast NIC then faces another's slow one.
        for host in rates:
            rng.shuffle(host)
    limits = [max(sizes), (sum(sizes) - 1) // 2] + [0] * (family != "slowdown")
    return {
        "seed": seed,
        "layout": [list(itertools.islice(ranks, size)) for size in sizes],
        "rails": len(shares),
        "mbit": rates,
        "max_missing": limits[seed % len(limits)],
        "max_slowdown": "3" if family == "slowdown" else "off",
        "max_bytes": int(rng.choice(megabytes) * 2**20),
        "state_bytes": rng.choice([8, 1 << 20, 20 << 20]),
        "all_seeds": rng.random() < 0.5,
    }


class ShapedJob(Job):
    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        self.mbit, self.slowdown = job["mbit"], job["max_slowdown"] != "off"
        self.env["DRIFTSUM_MAX_SLOWDOWN"] = job["max_slowdown"]
        self.shaped: set[Machine] = set()

    def start(self, host: int, ranks: list[int]) -> None:
        if self.machines[host] not in self.shaped:
            self.shaped.add(self.machines[host])
            self.throttle(self.machines[host], host, range(self.rails), 1)
        super().start(host, ranks)

    def episode(self) -> None:
        hosts = range(len(self.layout))
        kinds = [self.slow_nic, self.dead_nic, self.slow_path, self.flapping, self.slow_host]
        links = [self.rng.choice(kinds)(host) for host in self.rng.sample(hosts, 3)]
        if self.slowdown and self.rng.random() < 0.6:
            links = [self.slow_host(self.rng.choice(hosts))]
        if any(group in self.layout for group in self.groups):
            # Losing such a host would end its group, so only some of its ranks are harmed.
            crashes = [self.some_ranks(host) for host in self.rng.sample(hosts, 2)]
        else:
            crashes = [self.rng.choice(CRASHES)(self, host) for host in self.victims()]
        first = self.rng.uniform(0, 2.5)
        delays = [self.moment() / 3 for _ in links] + [first + self.moment() for _ in crashes]
        self.play(links + crashes, delays)

    def spell(self) -> float:
        return self.rng.uniform(2, 6)

    def throttle(self, machine: Machine, host: int, rails, factor: int) -> None:
        for rail in rails if not machine.scrapped else []:
            machine.shape(rail, max(2, self.mbit[host][rail] // factor))

    def slow_nic(self, host: int) -> Fault:
        machine, rail = self.machines[host], self.rng.randrange(self.rails)
        factor = self.rng.choice([10, 10, 100])
        self.harm("slow", [host], [], rail=rail, factor=factor)
        self.throttle(machine, host, [rail], factor)
        yield self.spell()
        self.throttle(machine, host, [rail], 1)

    def slow_host(self, host: int) -> Fault:
        machine = self.machines[host]
        self.harm("slow_host", [host], None if self.slowdown else [])
        self.throttle(machine, host, range(self.rails), 20 if self.slowdown else 10)
        yield self.spell() + 8 * self.slowdown
        self.throttle(machine, host, range(self.rails), 1)

    def dead_nic(self, host: int) -> Fault:
        machine, rail = self.machines[host], self.rng.randrange(self.rails)
        self.harm("dead_rail", [host], [], rail=rail)
        machine.filter("link", f"iifname rail{rail} drop")
        yield self.spell()
        machine.filter("link", None)

    def flapping(self, host: int) -> Fault:
        machine, rail = self.machines[host], self.rng.randrange(self.rails)
        self.harm("flapping", [host], [], rail=rail)
        for _ in range(8):
            machine.filter("link", f"iifname rail{rail} drop")
            yield self.rng.uniform(0.01, 0.5)
            machine.filter("link", None)
            yield self.rng.uniform(0.01, 0.5)

    def slow_path(self, host: int) -> Fault:
        machine = self.machines[host]
        peers = self.rng.sample([it for it in self.machines if it is not machine], 2)
        sources = ",".join(address(it.number, r) for it in peers for r in range(self.rails))
        pair = ([host], [self.machines.index(peer) for peer in peers])
        self.harm("slow_path", [host], [], hears_little=[pair])
        machine.filter("link", f"ip saddr {{ {sources} }} limit rate over 2 mbytes/second drop")
        yield self.spell()
        machine.filter("link", None)

    def some_ranks(self, host: int) -> Fault:
        ranks = self.rng.sample(self.layout[host], self.rng.randint(1, 3))
        processes = [self.machines[host].ranks[rank] for rank in ranks]
        if self.rng.random() < 0.3:
            self.harm("pause_rank", [host], ranks)
            send([process.pid for process in processes], SIGSTOP)
            yield self.duration()
            send([process.pid for process in processes], SIGCONT)
            return
        self.harm("kill_ranks", [host], ranks)
        for process in processes:
            process.kill()
            process.wait()
        yield self.duration()
        self.start(host, ranks)


CRASHES = [Job.kill_ranks, Job.kill_host, Job.pause] * 2 + [Job.kill_agent, Job.twin, Job.isolate]
