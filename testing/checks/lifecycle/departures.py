"""Episodes for a job that saves itself: notices, drains, blackouts and short starts.

The note of a notice or a drain `kills` nobody, so the verifier excuses no commit that it loses.
"""

from __future__ import annotations

import re
from collections.abc import Callable
from pathlib import Path
from signal import SIGTERM

from testing.checks.faults.cluster import send

from . import faults
from .episodes import ALLOWANCE, Episodes
from .job import HOST_TIMEOUT

SIGNALLED = 128 + SIGTERM
# From here on, hosts also leave while the job still recovers from the last ones' leaving.
FIRST_HURRIED_SEED = 2_100_000


class Departures(Episodes):
    def choose_episode(self) -> Callable[[], None]:
        self.note_checkpoints()
        own = [self.notices, self.preemption, self.drains, self.blackout, self.lost_shard]
        if self.job.seed >= FIRST_HURRIED_SEED:
            own = [self.waves, self.waves, self.rng.choice(own)]
        return self.rng.choice([*own, *own, self.storm, self.storm, self.loss])

    def whole_checkpoints(self) -> list[tuple[int, list[Path]]]:
        """Each one's count of iterations and its files, oldest first."""
        found, size = [], self.job.replica_size
        for folder in self.site.folder.glob("checkpoints/iteration-*"):
            count, generation = map(int, re.findall(r"\d+", folder.name)[:2])
            files = [folder / f"shard-{shard}-of-{size}" for shard in range(size)]
            if all(file.exists() for file in files):
                found.append((generation, count, files))
        return [(count, files) for _, count, files in sorted(found)]

    def note_checkpoints(self, damaged: int = 0) -> None:
        counts = [0] + [count for count, _ in self.whole_checkpoints()]
        self.site.note("on_disk", count=counts[-1 - damaged])

    def dismiss(self, kind: str, hosts: list[int]) -> None:
        """SIGTERM goes to launchers, or as under Slurm to all of their processes."""
        site, rng = self.site, self.rng
        spread, is_for_all = rng.choice([0, 0, 0.03, 0.3, 1.5]), rng.random() < 0.5
        since = site.note("dismissing", spread=spread, is_for_all=is_for_all)
        with faults.noted(site, kind, ends=hosts, boots=hosts):
            for host in rng.sample(hosts, len(hosts)):
                launcher = [site.launchers[host].pid]
                send(faults.processes(site, [host]) if is_for_all else launcher, SIGTERM)
                site.wait(rng.uniform(0, spread))
            site.wait(ALLOWANCE, until=lambda: not any(host in site.launchers for host in hosts))
        for host in hosts:
            site.note("left", host=host, since=since, due=[SIGNALLED])

    def bring_back(self, hosts: list[int], *options: str) -> None:
        for host in self.rng.sample(hosts, len(hosts)):
            if host not in self.site.launchers:
                self.rng.choice([self.site.boot, self.site.launch])(host, *options)

    def notices(self) -> None:
        """Some hosts leave, often with every copy of a shard."""
        hosts = self.some(self.everyone, self.job.hosts - 1)
        self.dismiss("notice", hosts)
        self.site.wait(self.rng.uniform(0, 3))
        self.bring_back(hosts)

    def waves(self) -> None:
        """Notices find spares that are starting, ranks that are healing, and jobs that resume."""
        site, rng = self.site, self.rng
        for _ in range(rng.randint(2, 4)):
            self.dismiss("wave", self.some(sorted(site.launchers), self.job.hosts))
            if not site.launchers or rng.random() < 0.6:
                self.bring_back(self.everyone)
            site.wait(rng.uniform(1, 5))
        self.bring_back(self.everyone)

    def preemption(self) -> None:
        """All hosts leave. One comes back late, if the job is said to start without it."""
        job, late = self.job, self.rng.randrange(self.job.places)
        self.dismiss("pre-emption", self.everyone)
        if job.places >= 4 and job.can_commit_without(job.ranks_at([late])):
            with faults.noted(self.site, "short_start", silences=[late]):
                self.bring_back([host for host in self.everyone if host != late], "--new")
                if job.hosts_to_commit() > 1:
                    self.owe(f"a start without host {late}", delay=HOST_TIMEOUT)
                else:
                    self.site.wait(HOST_TIMEOUT + 2)
        self.bring_back(self.everyone)

    def drains(self) -> None:
        """One host, or two at once. The job must go on, whether they leave or refuse."""
        site, job = self.site, self.job
        hosts = self.some(self.hosts_of(site.members), 2)
        since = site.note("draining", hosts=hosts)
        with faults.noted(site, "drain_command", ends=hosts, boots=hosts):
            rest = [host for host in self.everyone if host not in hosts]
            asked = {host: site.drain(host, self.rng.choice([host, *rest])) for host in hosts}
            site.wait(job.timeout, until=lambda: None not in [it.poll() for it in asked.values()])
            gone = [host for host in hosts if asked[host].poll() != 1]
            site.wait(5, until=lambda: not any(host in site.launchers for host in gone))
        for host in hosts:
            site.note("left", host=host, since=since, due=[0] * (host in gone))
        self.owe(f"draining {gone} of {hosts}")
        self.bring_back(hosts)

    def blackout(self) -> None:
        """Every host loses its power. At times the newest checkpoint is then damaged."""
        rng = self.rng
        with self.during(faults.power_cut(self.site, self.everyone, 0)):
            whole = self.whole_checkpoints()
            is_damaged = len(whole) > 1 and rng.random() < 0.5
            self.note_checkpoints(is_damaged)
            if is_damaged:
                file, how = rng.choice(whole[-1][1]), rng.choice(["flip", "cut", "delete"])
                with faults.noted(self.site, f"{how}_file"):
                    data = bytearray(file.read_bytes())
                    at = rng.randrange(len(data))
                    data[at] ^= 1
                    file.write_bytes(data[:at] if how == "cut" else data)
                    if how == "delete":
                        file.unlink()

    def lost_shard(self) -> None:
        holders = self.job.holders(self.rng.randrange(self.job.replica_size))
        victims = [self.site.members[rank] for rank in holders]
        faults.play(self.site, [(0, faults.kill_ranks(self.site, victims))])

    def ending(self) -> None:
        (self.site.folder / "stop").touch()
        self.await_exits(self.everyone)
