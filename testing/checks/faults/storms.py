"""Jobs of unruly.py: faults during calls, many ranks that return at once, ranks that close."""

from __future__ import annotations

import itertools
import random
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGUSR1

from testing.checks.faults.cluster import send
from testing.checks.faults.job import PATIENCE, TIMEOUT, Fault, Job
from testing.checks.faults.overlap import CRASHES, ShapedJob
from testing.checks.workloads.families import family_of

# Hosts, the ranks of one, megabytes of an iteration, and Mbit/s of a host.
SHAPES = {
    "copying": ([3, 4, 5], [2, 2, 1], [12, 40], [400, 800]),
    "few": ([3, 4], [2, 2, 3], [0.1, 2, 8], [300, 2000]),
    "crowd": (range(33, 51), [1], [0.02, 0.25, 1], [100, 400]),
    "emptied": ([4, 5], [3], [0.01, 4, 32], [1000]),
    "leaving": ([5, 6, 7], [1, 2], [0.1, 2, 8], [300, 2000]),
}
# Shorter than the eighth of `patience` over which a blocking call may spread its copy.
HASTY_SECONDS = 0.12
# A copy is paced only from 32 MiB a host, which few calls of the other seeds reach.
PACED_SEEDS, PACED_MEGABYTES = range(1590, 1600), 96


def draw_stormy_job(seed: int) -> dict:
    rng, family = random.Random(f"job {seed}"), str(family_of(seed))
    hosts, per_host, megabytes, mbits = SHAPES[family]
    megabytes = [PACED_MEGABYTES] if seed in PACED_SEEDS else megabytes
    sizes = [rng.choice(per_host) for _ in range(rng.choice(hosts))]
    ranks = iter(range(sum(sizes)))
    layout = [list(itertools.islice(ranks, size)) for size in sizes]
    shares, mbit = rng.choice([[1, 1], [1, 1], [1, 4], [1, 1, 1]]), rng.choice(mbits)
    most = (sum(sizes) - 1) // 2
    limits = [most, most, 0] if family in ("crowd", "emptied") else [most, max(sizes), 0]
    # An agent takes its timeout from the rank that starts it, so the hasty rank shares its host.
    hasty = [host[-1] for host in layout if len(host) > 1 and family == "copying"][:1]
    return {
        "seed": seed,
        "layout": layout,
        "rails": len(shares),
        "mbit": [[mbit * share // sum(shares) for share in shares] for _ in sizes],
        "max_missing": limits[seed % 3],
        "max_slowdown": "off",
        "max_bytes": int(rng.choice(megabytes) * 2**20),
        "state_bytes": 8 if hasty else rng.choice([8, 1 << 20]),
        "all_seeds": rng.random() < 0.5,
        "hasty": hasty,
    }


class StormyJob(ShapedJob):
    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        self.family, self.hasty = family_of(job["seed"]), job["hasty"]
        self.hosts = range(len(self.layout))
        self.command[self.command.index("testing.checks.workloads.recorder")] = (
            "testing.checks.workloads.unruly"
        )
        self.is_whole = False

    def start(self, host: int, ranks: list[int]) -> None:
        super().start(host, [rank for rank in ranks if rank not in self.hasty])
        for rank in set(ranks) & set(self.hasty):
            later = ["sh", "-c", 'sleep 0.5; exec "$@"', "-"]
            command = [*later, *self.command, f"--timeout={HASTY_SECONDS}"]
            self.machines[host].start(rank, command, self.env_of(host))

    def recovers(self) -> bool:
        (self.folder / "calm").touch()
        self.is_whole = super().recovers()
        (self.folder / "calm").unlink()
        return self.is_whole

    def run(self, seconds: float) -> None:
        super().run(seconds)
        if self.is_whole and self.family in ("few", "leaving"):
            self.play([self.finale()], [0])

    def episode(self) -> None:
        kinds = [self.slow_nic, self.slow_host] * 2 + [self.dead_nic, self.slow_path, self.flapping]
        count = self.rng.randint(2, 6) if self.family == "crowd" else self.rng.randint(0, 2)
        links = [self.rng.choice(kinds)(host) for host in self.rng.sample(self.hosts, count)]
        crashes, first = self.crashes(), self.rng.uniform(0, 1.5)
        delays = [self.moment() / 3 for _ in links] + [first + self.moment() for _ in crashes]
        self.play(links + crashes, delays)

    def crashes(self) -> list[Fault]:
        if self.family == "emptied":
            pairs = self.rng.sample([group for group in self.groups if len(group) == 2], 3)
            apart = [b for i, b in enumerate(pairs) if all(not {*a} & {*b} for a in pairs[:i])]
            return [self.empty(pair) for pair in apart]
        if self.family == "crowd" and self.rng.random() < 0.5:
            # The last host is a seed, which the others need in order to come back.
            return [self.crowd(self.minority(self.hosts[:-1], len(self.hosts) // 4, 25))]
        victims = self.minority(self.hosts, 1, 5)
        if self.family == "copying":
            kinds = [Job.kill_ranks, Job.pause, Job.pause, Job.kill_agent, Job.kill_host]
            return [self.aimed(host, self.rng.choice(kinds)(self, host)) for host in victims]
        crashes = [self.rng.choice(CRASHES)(self, host) for host in victims]
        if self.family == "leaving":
            # One rank stays, so that the agent keeps its vote and no group loses its last host.
            others = [h for h in self.hosts if h not in victims and len(self.layout[h]) > 1]
            crashes += [self.close(host) for host in others[: self.rng.randint(1, 2)]]
            if self.rng.random() < 0.4:
                crashes[0] = self.close(victims[0], everyone=True)
        return crashes

    def minority(self, among: range, least: int, most: int) -> list[int]:
        """Like `victims`, for any number of hosts."""
        while True:
            count = self.rng.randint(least, min(most, (len(self.hosts) - 1) // 2))
            hosts = self.rng.sample(among, count)
            ranks = {rank for host in hosts for rank in self.layout[host]}
            if 2 * len(ranks) < self.world and not any(map(ranks.issuperset, self.groups)):
                return hosts

    def newest(self, rank: int) -> Path:
        return max(self.folder.glob(f"rank-{rank}-*.jsonl"))

    def aimed(self, host: int, fault: Fault) -> Fault:
        """Holds a fault back until one of the host's ranks has just begun a call."""
        path, deadline = self.newest(self.rng.choice(self.layout[host])), time.time() + 3
        seen = path.stat().st_size
        while b'"event": "call"' not in path.read_bytes()[seen:] and time.time() < deadline:
            yield 0.003
        yield self.rng.uniform(0, self.rng.choice([0.01, 0.05, PATIENCE / 8]))
        yield from fault

    def crowd(self, hosts: list[int]) -> Fault:
        machines = [self.machines[host] for host in hosts]
        how = self.rng.choice(["kill_host", "kill_host", "pause_host", "split"])
        if how == "split":
            yield from self.split(hosts)
            return
        self.harm(how, hosts)
        pids = [pid for machine in machines for pid in machine.processes()]
        send(pids, SIGSTOP)
        if how == "kill_host":
            for machine in machines:
                machine.kill_all()
        yield self.duration() + 1
        if how == "pause_host":
            send(pids, SIGCONT)
            return
        for host in hosts:
            self.start(host, self.layout[host])

    def empty(self, pair: list[int]) -> Fault:
        hosts = [rank // 3 for rank in pair]
        processes = [self.machines[rank // 3].ranks[rank] for rank in pair]
        killed = [self.rng.random() < 0.75 for _ in pair]
        self.harm("empty_group", sorted(set(hosts)), pair, killed=killed)
        for process, kill in zip(processes, killed, strict=True):
            process.send_signal(9 if kill else SIGSTOP)
            yield self.rng.choice([0, 0, self.moment() / 3])
        yield self.duration()
        for index in self.rng.sample(range(2), 2):
            if killed[index]:
                processes[index].wait()
                self.start(hosts[index], [pair[index]])
            else:
                processes[index].send_signal(SIGCONT)
            yield self.rng.choice([0, self.moment()])

    def close(self, host: int, everyone: bool = False) -> Fault:
        ranks = self.layout[host] if everyone else [self.rng.choice(self.layout[host])]
        self.harm("close", [host], ranks)
        yield from self.until_gone([self.machines[host].ranks[rank] for rank in ranks])
        yield self.duration()
        self.start(host, ranks)

    def until_gone(self, processes: list) -> Fault:
        # A rank in `init` or `rejoin` doesn't hear the request, and may stay there for good.
        deadline = time.time() + TIMEOUT + 2 * PATIENCE
        while (alive := [it for it in processes if it.poll() is None]) and time.time() < deadline:
            send([process.pid for process in alive], SIGUSR1)
            yield 0.05
        for process in alive:
            process.kill()
            process.wait()

    def finale(self) -> Fault:
        """All ranks close but those of one host, which are stopped meanwhile."""
        host = self.minority(self.hosts, 1, 1)[0]
        machine = self.machines[host]
        pids = [process.pid for process in machine.ranks.values()]
        pids += machine.agents() if self.rng.random() < 0.5 else []
        names = [self.newest(rank).stem for rank in self.layout[host]]
        others = [it for m in self.machines if m is not machine for it in m.ranks.values()]
        self.harm("finale", [host], with_agent=len(pids) > len(names))
        send([process.pid for process in others], SIGUSR1)
        yield self.rng.uniform(0, 0.01)
        send(pids, SIGSTOP)
        yield self.rng.choice([0.3, 1, PATIENCE + 2])
        send(pids, SIGCONT)
        yield from self.until_gone(others)
        yield TIMEOUT + 1
        self.log("stayed", processes=names)
