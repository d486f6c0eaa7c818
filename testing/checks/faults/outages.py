"""Jobs of transactor.py: faults that take whole replicas out, and every way for a job to end."""

from __future__ import annotations

import itertools
import json
import random
import secrets
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from signal import SIGKILL, SIGSTOP

from testing.checks.faults.ambush import STAGES, AmbushJob
from testing.checks.faults.cluster import Machine, send
from testing.checks.faults.job import FAULTS, Fault, Job
from testing.checks.faults.overlap import CRASHES
from testing.checks.verify.losses import HOST_FAULTS
from testing.checks.workloads.families import family_of, workload
from testing.checks.workloads.sharding import Shape, Sharded

# A rank whose wait for a commit runs out would skip the calls that follow it, so none may.
TIMEOUT = 60.0
# Megabytes of an iteration, and of the state.
SIZES = {
    "sharded": ([0.05, 1, 4], [0.01, 4, 20]),
    "endings": ([0.05, 1], [0.01, 9]),
    "unshaped": ([32, 96], [1, 40]),
    "partnered": ([0.05, 1], [0.01, 9]),
    "pytorch": ([0], [0]),
    "exchanges": ([0.05, 2, 16], [0.01, 4]),
    "messages": ([0.05, 2, 16], [0.01]),
    "subgroups": ([0.05, 2, 8], [0.01]),
    "buckets": ([32, 96], [1, 40]),
    "groups": ([16, 48], [0.01]),
}
# These run at the machine's full speed, so that agents start worker threads.
UNSHAPED = {"unshaped", "buckets", "groups"}


def draw_outage_job(seed: int) -> dict:
    rng, family = random.Random(f"job {seed}"), str(family_of(seed))
    kind = type(workload(seed, 12, 1))
    if issubclass(kind, Sharded):
        size, replicas, host_size = kind.shape(seed)
        limit = [2 * size, size, 0][seed % 3]
    else:
        size, replicas, host_size = Shape(1, 6 if family in UNSHAPED else 10, 2)
        limit = [2, 4, 2 * (family != "unshaped")][seed % 3]
    ranks = list(range(size * replicas))
    layout = [ranks[first : first + host_size] for first in ranks[::host_size]]
    shares, mbit = rng.choice([[1], [1, 1], [1, 4], [1, 1, 1, 1]]), rng.choice([400, 2000])
    rates = [[mbit * share // sum(shares) for share in shares] for _ in layout]
    megabytes, state = SIZES[family]
    return {
        "seed": seed,
        "layout": layout,
        "rails": len(shares),
        "mbit": None if family in UNSHAPED or seed % 4 == 1 else rates,
        "threads": rng.choice(["4", "2", ""] if family in UNSHAPED else ["1", "4", "", ""]),
        "max_missing": limit,
        "max_slowdown": "off",
        "max_bytes": int(rng.choice(megabytes) * 2**20),
        "state_bytes": int(rng.choice(state) * 2**20),
        "all_seeds": rng.random() < 0.5,
    }


class OutageJob(AmbushJob):
    program = "testing.checks.workloads.transactor"

    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        self.size = self.work.replica_size or 1
        self.command[self.command.index("testing.checks.workloads.trainer")] = self.program
        if self.work.replica_size:
            self.command.append(f"--timeout={TIMEOUT}")
        self.env["DRIFTSUM_THREADS"] = job["threads"]

    def throttle(self, machine: Machine, host: int, rails, factor: int) -> None:
        if self.mbit:
            super().throttle(machine, host, rails, factor)

    def expendable(self, lost: list[int]) -> list[int]:
        """Two replicas are spared, since one of them may be out by its own doing."""

        def outlives(hosts: set[int]) -> bool:
            ranks = {rank for host in hosts for rank in self.layout[host]}
            spared = self.world // self.size - len({rank // self.size for rank in ranks})
            return 2 * len(hosts) < len(self.hosts) and 2 * len(ranks) < self.world and spared >= 2

        return [host for host in self.hosts if outlives({*lost, host})]

    def victims(self) -> list[int]:
        hosts: list[int] = []
        for _ in range(self.rng.choice([1, 1, 2, 2, 3])):
            others = [host for host in self.expendable(hosts) if host not in hosts]
            hosts += self.rng.sample(others, min(1, len(others)))
        return hosts

    def episode(self) -> None:
        if self.family in UNSHAPED:
            # Most of these families' bytes are to move while nothing holds them up.
            time.sleep(3)
            self.log("threads", counts=[machine.agent_threads() for machine in self.machines])
        dice, hosts = self.rng.random(), self.victims()
        if dice < 0.3:
            faults = [self.ambush(hosts[0])]
        elif dice < 0.4 and self.size > 1:
            faults = [self.checkerboard()]
        elif dice < 0.47:
            faults = [self.split(self.rng.sample(self.hosts, len(self.hosts) // 2))]
        else:
            kinds = [kind for kind in FAULTS if kind is not Job.slow] + CRASHES
            faults = [self.aimed(host, self.rng.choice(kinds)(self, host)) for host in hosts]
        others = [host for host in self.hosts if host not in hosts]
        if self.mbit and self.rng.random() < 0.5:
            kind = self.rng.choice([self.slow_nic, self.slow_host, self.slow_path])
            faults.append(kind(self.rng.choice(others)))
        self.play(faults, [0.0] + [self.moment() for _ in faults[1:]])

    def aimed(self, host: int, fault: Fault) -> Fault:
        """Holds a fault back until one of the host's ranks has reached some point of its loop."""
        sign = self.rng.choice([b'"event": "voted"', b'"event": "between"', b'"event": "call"'])
        yield from self.lurk(sign, self.layout[host], 1)
        yield from fault

    def checkerboard(self) -> Fault:
        """Every replica loses a rank, yet no shard is lost. All must heal each other."""
        first = self.rng.randrange(self.size)
        replicas = range(self.world // self.size)
        yield from self.kill_at_once([it * self.size + (first + it) % self.size for it in replicas])

    def kill_at_once(self, ranks: list[int], kind: str = "kill_ranks") -> Fault:
        self.harm(kind, sorted({self.host_of[rank] for rank in ranks}), ranks)
        processes = [self.machines[self.host_of[rank]].ranks[rank] for rank in ranks]
        # Or a commit between two of the kills would make the first one's replica stale.
        for signal in (SIGSTOP, SIGKILL):
            send([process.pid for process in processes], signal)
        for process in processes:
            process.wait()
        yield self.moment() / 3
        for rank in self.rng.sample(ranks, len(ranks)):
            self.start(self.host_of[rank], [rank])
            yield self.rng.choice([0, 0, 0.3])


class PartneredJob(OutageJob):
    """A replica's other library can't take a new process in, so its ranks restart together."""

    program = "testing.checks.workloads.partner"

    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        self.starts: Counter[int] = Counter()

    def start(self, host: int, ranks: list[int]) -> None:
        replica = ranks[0] // self.size
        self.env["PARTNER_SOCKET"] = f"{replica}-{self.starts[replica]}.socket"
        super().start(host, ranks)

    def episode(self) -> None:
        victims = {self.layout[host][0] // self.size: host for host in self.victims()}
        kinds = [PartneredJob.crash, Job.pause, Job.pause, Job.kill_agent, Job.isolate]
        faults = [self.aimed(host, self.rng.choice(kinds)(self, host)) for host in victims.values()]
        self.play(faults, [0.0] + [self.moment() for _ in faults[1:]])

    def crash(self, host: int) -> Fault:
        machine, rank = self.machines[host], self.rng.choice(self.layout[host])
        replica = rank // self.size
        mates = range(replica * self.size, (replica + 1) * self.size)
        for _ in self.lives():
            kind = self.rng.choice(["kill_ranks", "kill_host"])
            self.harm(kind, [host], list(mates))
            machine.kill_all() if kind == "kill_host" else machine.ranks[rank].kill()
            yield self.moment()
            for mate in mates:
                process = self.machines[self.host_of[mate]].ranks[mate]
                process.kill()
                process.wait()
            self.starts[replica] += 1
            for mate in mates:
                self.start(self.host_of[mate], [mate])
            yield from self.lurk(self.rng.choice(STAGES), mates, 2)


class PyTorchJob(OutageJob):
    program = "testing.checks.workloads.learner"


class Series(OutageJob):
    """Short jobs, one after the other. Each has a folder, and is checked alone."""

    def run(self, seconds: float) -> None:
        record, end = self.folder, time.time() + seconds
        self.watch_for_stalls()
        for number in itertools.count():
            self.folder = record / f"run-{number:03}"
            self.folder.mkdir()
            self._log = (self.folder / "faults.jsonl").open("w", buffering=1)
            self.command[3] = str(self.folder)
            self.env["DRIFTSUM_TOKEN"] = secrets.token_hex(16)
            self.run_one(number)
            self.log("end")
            # Stopped first, so that no rank records what follows from the end of another.
            for machine in self.machines:
                send(machine.processes(), SIGSTOP)
            for machine in self.machines:
                machine.kill_all()
            if time.time() > end:
                return

    def start_all(self) -> bool:
        for host in self.hosts:
            self.start(host, self.layout[host])
        return self.recovers()

    def run_one(self, number: int) -> None:
        """A subgroup of a plain job takes nobody back, so it is used up after a few faults."""
        is_whole = self.start_all()
        for _ in range(2):
            if is_whole:
                time.sleep(self.rng.uniform(0.1, 0.6))
                self.episode()
                is_whole = self.recovers()


class Endings(Series):
    ITERATIONS = 40
    # For a rank to hear how the job has ended.
    SECONDS = 30

    def run_one(self, number: int) -> None:
        kinds = ["finished", "StateLost", "finished", "TooManyAborts", "finished", "StateLost"]
        ending = kinds[number % len(kinds)]
        # Where every rank holds the one shard, the rank that outlives the others has all the state.
        has_one_survivor = ending == "StateLost" and (number % 6 == 5 or self.size == 1)
        if has_one_survivor and self.size == 1:
            ending = "finished"
        plan = {"iterations": self.ITERATIONS} if ending == "finished" else {}
        if ending == "TooManyAborts":
            bad_ranks = self.rng.sample(range(self.world), self.rng.choice([1, 1, self.world]))
            plan = {"bad_batch": self.ITERATIONS - 1, "bad_ranks": bad_ranks}
        (self.folder / "plan.json").write_text(json.dumps(plan))
        self.log("plan", ending=ending, **plan)
        if not self.start_all():
            return
        if has_one_survivor:
            self.play([self.lose_all()], [0])
        elif ending == "StateLost":
            self.play([self.lose_shard()], [0])
        else:
            self.play([self.at_the_end(host) for host in self.victims()[:1]], [0])
        deadline = time.time() + self.SECONDS
        # Replacements get the time to start, and so to be owed an answer.
        time.sleep(1)
        while (waiting := self.still_waiting()) and time.time() < deadline:
            time.sleep(0.1)
        self.log("ended", waiting=waiting)

    def at_the_end(self, host: int) -> Fault:
        left = self.rng.choice([0, 0, 1, 3])
        sign = f'"number": {self.ITERATIONS - 1 - left},'.encode()
        yield from self.lurk(sign, self.layout[host], 5)
        yield self.rng.uniform(0, 0.03)
        kinds = [Job.kill_ranks, Job.kill_host, Job.pause, Job.pause, Job.kill_agent, Job.isolate]
        yield from self.rng.choice(kinds)(self, host)

    def lose_shard(self) -> Fault:
        """All holders of a shard die. Perhaps one does so first, and is not yet healed."""
        ranks = list(range(self.rng.randrange(self.size), self.world, self.size))
        if self.rng.random() < 0.5:
            yield from self.kill_at_once(ranks[:1])
            yield from self.lurk(self.rng.choice(STAGES[:2]), range(self.world), 3)
        yield from self.kill_at_once(ranks, "lose_state")

    def lose_all(self) -> Fault:
        """One rank outlives all others and every agent. They must not begin again without it."""
        survivor = self.rng.randrange(self.world)
        pid = self.machines[self.host_of[survivor]].ranks[survivor].pid
        others = [rank for rank in range(self.world) if rank != survivor]
        self.harm("lose_state", list(self.hosts), agents=True)
        pids = [it for machine in self.machines for it in machine.processes() if it != pid]
        for signal in (SIGSTOP, SIGKILL):
            send(pids, signal)
        yield 0.2 + self.moment() / 3
        for rank in others:
            self.start(self.host_of[rank], [rank])

    def start(self, host: int, ranks: list[int]) -> None:
        self.log("started", ranks=ranks)
        super().start(host, ranks)

    def still_waiting(self) -> list[int]:
        """The ranks that are owed an end. A host that is away at the end finds nobody to ask."""
        faults = lines_of([self.folder / "faults.jsonl"])
        ending = next(event["ending"] for event in faults if event["event"] == "plan")
        away = {rank for e in faults if e.get("kind") in HOST_FAULTS for rank in e["ranks"]}
        started = {rank: e["at"] for e in faults if e["event"] == "started" for rank in e["ranks"]}
        waiting = []
        for rank in range(self.world):
            paths = self.folder.glob(f"rank-{rank}-*")
            own = [path for path in paths if int(path.stem.split("-")[2]) > started[rank] * 1e9]
            seen = {event["event"] for event in lines_of(own)}
            is_owed = ending != "finished" or (rank not in away and "start" in seen)
            if is_owed and not seen & {"closed", "stopped"}:
                waiting.append(rank)
        return waiting


KINDS = {"sharded": OutageJob, "unshaped": OutageJob, "partnered": PartneredJob}
KINDS |= {"endings": Endings, "subgroups": Series, "pytorch": PyTorchJob}
KINDS |= {"exchanges": OutageJob, "messages": Series, "buckets": OutageJob, "groups": Series}


def lines_of(paths: Iterable[Path]) -> list[dict]:
    return [json.loads(line) for path in paths for line in path.read_bytes().split(b"\n")[:-1]]
