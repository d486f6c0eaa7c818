"""Jobs of trainer.py: faults timed to hit a returning rank, and groups that die together."""

from __future__ import annotations

import itertools
import random
import time
from collections.abc import Generator
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGUSR1, SIGUSR2

from testing.checks.faults.cluster import Machine, send
from testing.checks.faults.job import PATIENCE, TIMEOUT, Fault, Job
from testing.checks.faults.overlap import CRASHES, ShapedJob
from testing.checks.workloads.families import family_of

# Hosts, the ranks of one, megabytes of an iteration, and megabytes of state.
SHAPES = {
    "ambush": ([7, 8], [1, 2], [0.1, 2], [4, 24]),
    "mesh": ([3, 4, 5], [3], [0.01, 1, 8], [0.01, 4]),
    "dawdling": ([4, 5], [3], [0.01, 1], [0.01, 4]),
    "havoc": ([5, 7], [3], [0.01, 1], [0.01, 4]),
    "wide": (range(33, 41), [1], [0.02, 0.5], [4]),
    "encore": ([3, 5, 6], [1, 2], [0.1, 2], [0.01]),
    "sparse": ([3, 4, 5], [3], [0.01, 1], [0.01]),
    "detour": ([4, 5], [3], [0.01, 1], [0.01, 4]),
    "flood": ([3, 5], [2], [0.3, 4], [0.01]),
    "rolling": ([3, 5, 6], [1, 2], [0.1, 2], [0.01, 8]),
}
MESHES = ("mesh", "dawdling", "sparse")
MIXES = {"wide": ["ambush", "ambush", "rolling"], "havoc": ["mesh", "ambush", "ambush", "rolling"]}
# What a record shows at each stage of a comeback. The state is saved by some other rank.
SAVED, ADMITTED, PLACED = b'"event": "saved"', b'"event": "start"', b'"event": "call"'
STAGES = [ADMITTED, SAVED, SAVED, SAVED, PLACED, b'"event": "loaded"', b'"event": "voted"']


def draw_ambush_job(seed: int) -> dict:
    rng, family = random.Random(f"job {seed}"), str(family_of(seed))
    hosts, per_host, megabytes, state = SHAPES[family]
    sizes = [rng.choice(per_host) for _ in range(rng.choice(hosts))]
    if len(sizes) == 3:
        # Or the loss of the largest host could end the run.
        sizes = [max(sizes)] * 3
    ranks = iter(range(sum(sizes)))
    shares, mbit = rng.choice([[1], [1, 1], [1, 4]]), rng.choice([400, 2000])
    return {
        "seed": seed,
        "layout": [list(itertools.islice(ranks, size)) for size in sizes],
        "rails": len(shares),
        "mbit": [[mbit * share // sum(shares) for share in shares] for _ in sizes],
        "max_missing": [(sum(sizes) - 1) // 2, max(sizes), 0][seed % 3],
        "max_slowdown": "off",
        "max_bytes": int(rng.choice(megabytes) * 2**20),
        "state_bytes": int(rng.choice(state) * 2**20),
        "all_seeds": rng.random() < 0.5,
    }


class AmbushJob(ShapedJob):
    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        self.family, self.hosts = family_of(job["seed"]), range(len(self.layout))
        self.host_of = {rank: host for host in self.hosts for rank in self.layout[host]}
        self.command[self.command.index("testing.checks.workloads.recorder")] = (
            "testing.checks.workloads.trainer"
        )

    def run(self, seconds: float) -> None:
        super().run(seconds)
        if self.family in MESHES:
            self.play([self.finale()], [0])
            self.recovers()

    def finale(self) -> Fault:
        """A group loses all its ranks, and then its last host. It must work again all the same."""
        group = self.rng.choice(list(self.groups)[1:])
        host = self.host_of[self.rng.choice(group)]
        others = [rank for rank in group if self.host_of[rank] != host]
        self.harm("kill_ranks", [], others)
        for rank in others:
            self.machines[self.host_of[rank]].ranks[rank].kill()
        yield self.rng.choice([0.02, 0.1, 0.5])
        yield from self.replace(host)
        yield 1
        for rank in others:
            self.start(self.host_of[rank], [rank])

    def episode(self) -> None:
        if self.family == "detour":
            self.play([self.detour()], [0])
            return
        kind = self.rng.choice(MIXES.get(self.family, [self.family]))
        if kind in MESHES:
            faults = self.massacre()
        elif kind == "rolling":
            faults = [self.roll()]
        elif kind == "flood":
            faults = [self.rng.choice(CRASHES)(self, self.rng.choice(self.expendable([])))]
        else:
            faults = [self.ambush(self.rng.choice(self.expendable([])))]
        kinds = [self.slow_nic, self.slow_host, self.slow_path, self.partial]
        hosts = self.rng.sample(self.hosts, self.rng.randint(0, 1))
        faults += [self.rng.choice(kinds)(host) for host in hosts]
        self.play(faults, [0.0] + [self.moment() for _ in faults[1:]])

    def expendable(self, lost: list[int]) -> list[int]:
        """The hosts that the run can do without, when it already lacks `lost`."""

        def outlives(hosts: set[int]) -> bool:
            ranks = {rank for host in hosts for rank in self.layout[host]}
            minority = 2 * len(hosts) < len(self.hosts) and 2 * len(ranks) < self.world
            return minority and not any(map(ranks.issuperset, self.groups))

        return [host for host in self.hosts if outlives({*lost, host})]

    def lurk(self, sign: bytes, ranks, seconds: float) -> Generator[float, None, int | None]:
        """Waits until one of these ranks writes `sign`, and says which."""
        deadline = time.time() + seconds
        seen = {path: path.stat().st_size for path in self.folder.glob("rank-*")}
        while time.time() < deadline:
            yield 0.003
            for rank in ranks:
                path = max(self.folder.glob(f"rank-{rank}-*"))
                with path.open("rb") as file:
                    file.seek(seen.get(path, 0))
                    lines = file.read().rpartition(b"\n")[0]
                seen[path] = seen.get(path, 0) + len(lines)
                if sign in lines:
                    return rank
        return None

    def replace(self, host: int) -> Fault:
        """Restarts a whole host, and ends the moment that it has."""
        machine, silent = self.machines[host], self.rng.random() < 0.4
        moves = host not in self.anchors
        self.harm("power_loss" if silent else "kill_host", [host], moves=moves)
        machine.scrap() if silent else machine.kill_all()
        yield self.moment() / 3
        if moves or silent:
            number = next(self._numbers) if moves else machine.number
            self.machines[host] = Machine(number, self.rails)
        self.start(host, self.layout[host])

    def ambush(self, host: int) -> Fault:
        yield from self.replace(host)
        lost = [host]
        for _ in range(self.rng.randint(1, 3)):
            sign = self.rng.choice(STAGES if self.work.replica_size else [ADMITTED, PLACED])
            rank = yield from self.lurk(
                sign, self.host_of if sign == SAVED else self.layout[host], 5
            )
            yield self.rng.choice([0, 0.03, 0.2]) * self.rng.random()
            other = (
                self.host_of[rank]
                if rank is not None and sign == SAVED
                else self.rng.choice(self.hosts)
            )
            if other != host and self.rng.random() < 0.25:
                deaf = self.rng.sample(
                    [([host], [other]), ([other], [host])], self.rng.randint(1, 2)
                )
                self.harm("partial", [host], [], hears_nothing=deaf)
                yield from self.block("ambush", deaf, self.duration())
                continue
            victim = other if other in self.expendable(lost) and self.rng.random() < 0.7 else host
            lost.append(victim)
            strikes = [AmbushJob.replace, Job.kill_ranks, Job.kill_agent, Job.pause, Job.isolate]
            yield from self.rng.choice(strikes)(self, victim)

    def detour(self) -> Fault:
        """Ranks must come back while the path from their host to one other is dead."""
        host = self.rng.choice(self.expendable([]))
        other = (host + self.rng.choice([-1, 1])) % len(self.hosts)
        deaf = self.rng.sample([([host], [other]), ([other], [host])], self.rng.randint(1, 2))
        self.harm("partial", [host], [], hears_nothing=deaf)
        blockade = self.block("detour", deaf, self.moment())
        yield next(blockade)
        yield from self.rng.choice([self.kill_ranks, self.kill_agent, self.pause])(host)
        self.recovers()
        yield from blockade

    def roll(self) -> Fault:
        """Restarts most hosts, each as soon as the one before is part of the way back."""
        hosts, ranks = self.expendable([]), set()
        for host in self.rng.sample(hosts, len(hosts)):
            if any(map(ranks.union(self.layout[host]).issuperset, self.groups)):
                continue
            ranks.update(self.layout[host])
            yield from self.replace(host)
            sign = self.rng.choice([ADMITTED, PLACED, PLACED])
            if (yield from self.lurk(sign, self.layout[host], 20)) is None:
                return

    def massacre(self) -> list[Fault]:
        """Whole rows and columns lose their ranks, but not their agents. Some rank is spared."""
        groups = self.rng.sample(list(self.groups)[1:], self.rng.choice([1, 1, 2, 2, 3]))
        ranks = {rank for group in groups for rank in group}
        ranks |= set(self.rng.sample(range(self.world), self.rng.randint(0, 2)))
        if len(ranks) == self.world:
            ranks.remove(self.rng.randrange(self.world))
        # An agent without ranks gives up its vote after `timeout`.
        seconds = min(self.duration(), TIMEOUT - PATIENCE - 1)
        return [self.slay(sorted(ranks), seconds)]

    def slay(self, ranks: list[int], seconds: float) -> Fault:
        stop_chance, spread = self.rng.choice([0, 0, 0.3, 1]), self.rng.choice([0, 0.01, 0.15])
        stopped = [rank for rank in ranks if self.rng.random() < stop_chance]
        self.harm("empty_group", sorted({self.host_of[it] for it in ranks}), ranks, stopped=stopped)
        processes = {rank: self.machines[self.host_of[rank]].ranks[rank] for rank in ranks}
        for rank in self.rng.sample(ranks, len(ranks)):
            processes[rank].send_signal(SIGSTOP if rank in stopped else SIGKILL)
            yield self.rng.uniform(0, spread)
        yield seconds
        for rank in self.rng.sample(ranks, len(ranks)):
            if rank in stopped:
                processes[rank].send_signal(SIGCONT)
            else:
                processes[rank].wait()
                self.start(self.host_of[rank], [rank])
            yield self.rng.uniform(0, spread)
        if self.rng.random() < 0.4:
            yield from self.lurk(self.rng.choice(STAGES), ranks, 3)
            again = self.rng.sample(ranks, self.rng.randint(1, len(ranks)))
            yield from self.slay(again, self.moment() / 3)


class EncoreJob(AmbushJob):
    """One job after another by the same processes. Each has a folder, and is checked alone."""

    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        self.command[self.command.index("testing.checks.workloads.trainer")] = (
            "testing.checks.workloads.encore"
        )
        self.folders = (folder / f"run-{number:03}" for number in itertools.count())
        self.next_folder()

    def next_folder(self) -> None:
        self.folder = next(self.folders)
        self.folder.mkdir()
        self._log = (self.folder / "faults.jsonl").open("w", buffering=1)

    def episode(self) -> None:
        host, dice = self.rng.choice(self.expendable([])), self.rng.random()
        if dice < 0.2:
            self.play([self.ambush(host)], [0])
        elif dice < 0.35:
            self.harm("abort", [host])
            send([process.pid for process in self.machines[host].ranks.values()], SIGUSR2)
            time.sleep(0.5)
        else:
            self.encore(host)

    def encore(self, host: int) -> None:
        old = self.folder
        self.next_folder()
        spread = self.rng.choice([0, 0.05, 1])
        delays = [self.rng.uniform(0, spread) for _ in range(self.world)]
        delays[self.rng.randrange(self.world)] = self.duration()
        faults = [self.ask_to_close(rank) for rank in range(self.world)]
        harms = [self.pause, self.isolate, self.partial, self.slow_host]
        faults.append(self.rng.choice([*harms, *[partial(self.orphan, old)] * 2])(host))
        self.play(faults, [*delays, self.moment() / 3])

    def ask_to_close(self, rank: int) -> Fault:
        self.machines[self.host_of[rank]].ranks[rank].send_signal(SIGUSR1)
        yield 0

    def orphan(self, old: Path, host: int) -> Fault:
        """Kills an agent whose ranks have closed, so that only they remember which job it was."""
        paths = [max(old.glob(f"rank-{rank}-*")) for rank in self.layout[host]]
        deadline = time.time() + TIMEOUT + 2 * PATIENCE
        while time.time() < deadline:
            yield 0.02
            if all(b'"event": "closed"' in path.read_bytes()[-200:] for path in paths):
                yield from self.kill_agent(host)
                return
