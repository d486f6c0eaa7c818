"""What happens to a job: episodes of faults, each from a whole job to a whole job, and an ending.

Whenever the documents say that the job must go on, `owe` notes that and waits for it.
"""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from . import faults
from .faults import Fault
from .history import History
from .job import FIRST_HALVING_SEED, HOST_TIMEOUT, LONG_PAUSE, PATIENCE
from .record import Reader
from .site import Process, Site

# For a view change, a spare's start and the back-off of a rank that was dropped several times.
ALLOWANCE = 30


class StuckError(Exception):
    pass


class Episodes:
    def __init__(self, site: Site):
        self.site, self.job = site, site.job
        self.rng = random.Random(f"episodes {site.job.seed}")
        self.everyone = list(range(site.job.hosts))

    def run(self, seconds: float) -> None:
        site, rng = self.site, self.rng
        for host in rng.sample(self.everyone, len(self.everyone)):
            site.boot(host)
        if self.job.replica_size and rng.random() < 0.3:
            self.false_start()
        try:
            self.owe("the start", whole=True)
            site.note("episode", name="calm")  # Where forgeries go, since nothing excuses them.
            end = time.time() + seconds
            while time.time() < end and not site.is_lost:
                site.wait(rng.uniform(0.1, 1))
                episode = self.choose_episode()
                site.note("episode", name=episode.__name__)
                episode()
                history = History(self.job, Reader(site.folder).news())
                site.may_lack_quorum = history.may_end_without_quorum(time.time())
                self.owe("every repair", whole=True, delay=site.may_lack_quorum * self.job.timeout)
                site.may_lack_quorum = False
            site.is_ending = True
            site.note("episode", name="ending")
            self.await_exits(self.everyone) if site.is_lost else self.ending()
        except StuckError:
            site.note_status()
        site.note("end")

    def choose_episode(self) -> Callable[[], None]:
        episode = self.rng.choice([self.storm] * 5 + [self.loss] * 2 + [self.nuisance] * 2)
        return self.halving if self.job.seed >= FIRST_HALVING_SEED else episode

    def owe(self, reason: str, whole: bool = False, delay: float = 0) -> None:
        site, since = self.site, time.time()

        def goes_on() -> bool:
            return site.is_lost or (site.whole_progress if whole else site.progress) > since

        has_gone_on = site.wait(delay + ALLOWANCE, until=goes_on)
        site.note("owed", reason=reason, since=since, whole=whole)
        if not has_gone_on:
            raise StuckError

    @contextmanager
    def during(self, fault: Fault) -> Iterator[None]:
        """Holds a fault for as long as the block takes, whatever its own duration."""
        next(fault)
        yield
        faults.play(self.site, [(0, fault)])

    def hosts_of(self, processes: list[Process]) -> list[int]:
        return sorted({process.host for process in processes})

    def some(self, hosts: list[int], most: int) -> list[int]:
        most = min(most, len(hosts))
        return self.rng.sample(hosts, self.rng.choice([most, self.rng.randint(min(1, most), most)]))

    def keepers(self) -> list[Process]:
        """One copy of each shard."""
        shards = range(self.job.replica_size)
        return [self.site.members[self.rng.choice(self.job.holders(shard))] for shard in shards]

    def most_to_lose(self) -> int:
        """A plain job that nothing starts again needs its quorum."""
        job = self.job
        return job.places // 2 if job.replica_size or job.launcher else (job.places - 1) // 2

    def duration(self) -> float:
        rng = self.rng
        around = [rng.uniform(0.8, 1.3) * limit for limit in (PATIENCE, HOST_TIMEOUT)]
        return rng.choice([rng.uniform(0, 1), *around, *around, rng.uniform(6, 13)])

    def false_start(self) -> None:
        """A fault while the job's first run forms."""
        site, job, rng = self.site, self.job, self.rng
        side = self.some(self.everyone, job.hosts // 2)
        choices = [
            faults.split(site, side, rng.choice(["split", "resets"]), self.duration()),
            faults.pause(site, side, "host", self.duration()),
            faults.kill_agents(site, self.some(self.everyone, job.hosts)),
        ]
        if job.replica_size <= job.world // 2 and job.replica_size % job.slots == 0:
            choices.append(faults.power_cut(site, side[:1], self.duration()))
        faults.play(site, [(rng.uniform(0, 0.7), rng.choice(choices))])

    def storm(self) -> None:
        """Several faults that overlap. Most storms leave a copy of each shard alive."""
        site, job, rng = self.site, self.job, self.rng
        kept = self.keepers() if rng.random() < 0.9 else []
        working = self.hosts_of(site.members)
        doomed = self.some(
            [h for h in working if h not in self.hosts_of(kept)], self.most_to_lose()
        )
        ranks = [it for it in site.members if it not in kept]
        agents = self.everyone if job.replica_size or job.launcher else doomed
        spares = [host for host in self.everyone if host not in working and rng.random() < 0.3]

        def fault() -> Fault:
            host, seconds = rng.choice(self.everyone), self.duration()
            side = self.some(self.everyone, job.hosts // 2)
            choices = [
                faults.split(site, side, rng.choice(["split", "one_way", "resets"]), seconds),
                faults.split(site, side, rng.choice(["split", "resets"]), seconds),
                faults.pause(site, side, rng.choice(["host", "agent"]), seconds),
                faults.pause(site, side, rng.choice(["rank", "launcher"]), seconds),
                faults.hang(site, [rng.choice(site.members)], seconds),
                faults.stray_resets(site, host, seconds),
            ]
            if agents:
                choices.append(faults.kill_agents(site, self.some(agents, job.hosts - 1)))
                choices.append(faults.kill_agents(site, agents))
            if ranks:
                choices.append(
                    faults.kill_ranks(site, rng.sample(ranks, rng.randint(1, len(ranks))))
                )
            if doomed:
                choices.append(faults.power_cut(site, doomed + spares, seconds))
                choices.append(faults.power_cut(site, self.some(doomed, len(doomed)), seconds))
            if doomed and job.launcher:
                is_drain = rng.random() < 0.4
                choices.append(faults.end_launcher(site, rng.choice(doomed), is_drain, seconds))
            if job.rails > 1:
                choices.append(faults.dead_cable(site, host, rng.randrange(job.rails), seconds))
            return rng.choice(choices)

        delays = [rng.uniform(0, rng.choice([0.02, 0.3, 3, 6])) for _ in range(rng.randint(0, 3))]
        faults.play(site, [(delay, fault()) for delay in [0, *delays]])

    def halving(self) -> None:
        """Half of the agents are killed or drained, so their launchers see them die."""
        site, rng = self.site, self.rng
        half = rng.sample(self.hosts_of(site.members), self.job.places // 2)
        drained = [host for host in half if rng.random() < 0.4]
        deaths = [faults.end_launcher(site, host, True, self.duration()) for host in drained]
        deaths.append(faults.kill_agents(site, [host for host in half if host not in drained]))
        faults.play(site, [(rng.uniform(0, rng.choice([0, 0.05])), it) for it in deaths])

    def loss(self) -> None:
        """Hosts stay away until the job has gone on without them, if it is said to be able to."""
        site, job, rng = self.site, self.job, self.rng
        kept = self.hosts_of(self.keepers())
        working = self.hosts_of(site.members)
        gone = self.some([host for host in working if host not in kept], self.most_to_lose())
        if not gone:
            return self.nuisance()
        ranks = [it.rank for it in site.members if it.host in gone]
        has_spares = len(gone) <= job.spares
        has_enough = has_spares or job.can_commit_without(ranks)
        may_go_on = job.may_pass_over(len(gone))
        how = rng.choice(["power_cut"] * 3 + ["split", "resets", "pause"])
        if how == "power_cut":
            fault = faults.power_cut(site, gone, 0)
        elif how == "pause":
            fault = faults.pause(site, gone, "host", 0)
        else:
            fault = faults.split(site, gone, how, 0)
        with self.during(fault):
            if has_enough and may_go_on:
                self.owe(f"{how} of {gone}", whole=has_spares, delay=job.give_up_after)
                return None
            site.wait(HOST_TIMEOUT + 2)
            if how == "power_cut" and (job.replica_size or job.launcher):
                site.evict(gone, asked=rng.choice([host for host in working if host not in gone]))
                if has_enough:
                    self.owe(f"the eviction of {gone}", whole=has_spares)
        return None

    def nuisance(self) -> None:
        """One fault that must cost nothing but time."""
        site, job, rng = self.site, self.job, self.rng
        victim = rng.choice(site.members)
        if job.hang_timeout > LONG_PAUSE:
            what = rng.choice(
                ["host", "host", "agent", "rank", "launcher"][: 5 if job.launcher else 4]
            )
            faults.play(site, [(0, faults.pause(site, [victim.host], what, LONG_PAUSE))])
        elif job.rails > 1 and rng.random() < 0.5:
            with self.during(faults.dead_cable(site, victim.host, rng.randrange(job.rails), 0)):
                site.wait(HOST_TIMEOUT + 2)
                self.owe("a dead cable", whole=True)
        elif not job.launcher or rng.random() < 0.2:
            site.evict(
                [victim.host], asked=rng.choice([h for h in self.everyone if h != victim.host])
            )
        elif job.replica_size == job.world:  # The last copy of its shard, which must be left alive.
            faults.play(site, [(0, faults.hang(site, [victim], job.hang_timeout + 4))])
        else:
            with self.during(faults.hang(site, [victim], 0)):
                site.wait(0.5)
                self.owe("a hung rank", whole=True, delay=job.hang_timeout)

    def await_exits(self, hosts: list[int]) -> None:
        site = self.site

        def left() -> list[int]:
            return [host for host in hosts if site.machines[host].processes()]

        # A host that has come too late for the verdict looks for its job until `timeout`.
        site.wait(ALLOWANCE + site.is_lost * self.job.timeout, until=lambda: not left())
        site.watch()
        site.note("swept", hosts=hosts, left=left())

    def ending(self) -> None:
        site, job, rng = self.site, self.job, self.rng
        stop, victim = site.folder / "stop", rng.choice(site.members)
        working = self.hosts_of(site.members)
        ranks = [it.rank for it in site.members if it.host == victim.host]
        how = rng.choice(["calm", "split", "split", "kill"]) if job.replica_size else "calm"
        if how == "split" and job.can_commit_without(ranks) and job.places > 2:
            # The job finishes without one host and the spares, which must not train it again.
            side = [host for host in self.everyone if host == victim.host or host not in working]
            with self.during(faults.split(site, side, rng.choice(["split", "resets"]), 0)):
                self.owe("a split at the end")
                stop.touch()
                rest = [host for host in working if host not in side]
                site.wait(ALLOWANCE, until=lambda: not any(h in site.launchers for h in rest))
                site.wait(rng.choice([1, min(job.give_up_after, 20) + 3]))
            site.wait(HOST_TIMEOUT + 4)
            site.note(
                "swept",
                hosts=rest if job.launcher else [],
                left=[h for h in rest if h in site.launchers],
            )
        elif how == "kill" and job.launcher:
            # One rank is killed while it saves the model, after the others have finished.
            (site.folder / f"linger-{victim.pid}").touch()
            stop.touch()
            site.wait(rng.uniform(1, 3))
            faults.play(site, [(0, faults.kill_ranks(site, [victim]))])
            self.await_exits(self.everyone)
        else:
            stop.touch()
            self.await_exits(self.everyone)
