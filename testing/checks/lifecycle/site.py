"""The hosts of one job, and an operator who starts things on them and watches the record."""

from __future__ import annotations

import contextlib
import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from testing.checks.faults.cluster import Machine, address, make_switches, network_of
from testing.checks.trials.stories import DRIFTSUM

from .job import HOST_TIMEOUT, PATIENCE, Job
from .record import Event, Reader, Writer

JOB_IS_LOST = 86


@dataclass(frozen=True)
class Process:
    rank: int
    pid: int
    host: int


class Site:
    def __init__(self, folder: Path, job: Job):
        self.folder, self.job = folder, job
        self.note, self._reader = Writer(folder / "faults.jsonl"), Reader(folder)
        make_switches(job.rails)
        self.machines = [Machine(host, job.rails) for host in range(job.hosts)]
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}
        self.living: dict[str, Process] = {}
        self.members: list[Process] = []  # Of the last commit that lacked nobody.
        self.is_lost = self.is_ending = self.may_lack_quorum = False
        # When the first rank began the last commit, and the last one that lacked nobody.
        self.progress = self.whole_progress = 0.0
        self._senders: dict[int, tuple[float, Process]] = {}
        self._homes: dict[int, str] = {}
        (folder / "hosts").write_text("".join(f"{address(h)}\n" for h in range(job.hosts)))
        self._env = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTSUM_")}
        self._env |= {f"DRIFTSUM_{name}": str(value) for name, value in self._settings().items()}
        self._env |= {"OPENBLAS_NUM_THREADS": "1", "DRIFTSUM_LOG": "info"}
        self._program = [sys.executable, "-m", f"{__package__}.rank", str(folder), str(job.seed)]

    def _settings(self) -> dict[str, object]:
        job = self.job
        settings: dict[str, object] = {
            "TOKEN": secrets.token_hex(16),
            "JOB": f"lifecycle-{job.seed}",
            "PATIENCE": PATIENCE,
            "TIMEOUT": job.timeout,
            "MAX_MISSING": job.max_missing,
            "REPLICA_SIZE": job.replica_size or "",
            "REPLACEMENTS": "" if job.replacements else "off",
        }
        if job.saves_itself:
            every = ["50ms", "500ms", "3s"][job.seed % 3]
            settings |= {"CHECKPOINTS": self.folder / "checkpoints", "CHECKPOINT_EVERY": every}
        if not job.launcher:
            settings |= {"WORLD_SIZE": job.world, "SEEDS": ",".join(map(address, range(job.hosts)))}
        return settings

    def _start(self, host: int, command: list[str], **variables: str) -> subprocess.Popen[bytes]:
        home = self._homes[host]
        env = self._env | variables | {"HOST_NUMBER": str(host), "TMPDIR": home, "HOME": home}
        with (self.folder / f"host-{host}.log").open("a") as log:
            command = [*self.machines[host]._enter, *command]
            # In a shared group, a stopped process could draw SIGHUP as the check's caller exits.
            process = subprocess.Popen(
                command, env=env, stdout=log, stderr=log, start_new_session=True
            )
        # Faults find a host's processes by their namespace, and would miss one still outside.
        while process.poll() is None and network_of(process.pid) == network_of("self"):
            time.sleep(0.002)
        return process

    def boot(self, host: int, *options: str) -> None:
        if self.machines[host].scrapped:
            self.machines[host] = Machine(host, self.job.rails)
        self._homes[host] = tempfile.mkdtemp(prefix="disk-", dir=self.folder)
        self.launch(host, *options)

    def launch(self, host: int, *options: str) -> None:
        job = self.job
        self.note("launched", host=host)
        if not job.launcher:
            for rank in job.ranks_at([host]):
                self._start_rank(host, rank)
            return
        command = [DRIFTSUM, "run", f"-n{job.slots}", f"--hostfile={self.folder / 'hosts'}"]
        command += [job.launcher, "--max-restarts=100", f"--spares={job.spares}"]
        command += [f"--host-timeout={HOST_TIMEOUT}s", f"--hang-timeout={job.hang_timeout}s"]
        if job.launcher == "--restart-job":
            command += [f"--give-up-after={job.give_up_after}s"]
        self.launchers[host] = self._start(host, [*command, *options, "--", *self._program])

    def _start_rank(self, host: int, rank: int) -> None:
        self.machines[host].ranks[rank] = self._start(host, self._program, DRIFTSUM_RANK=str(rank))

    def evict(self, hosts: list[int], asked: int) -> None:
        command = [DRIFTSUM, "evict", f"--ask={address(asked)}", *map(address, hosts)]
        self.note("evicting", hosts=hosts, asked=asked)
        are_dead = all(self.machines[host].scrapped for host in hosts)
        self.note(
            "evicted", hosts=hosts, are_dead=are_dead, code=self._start(asked, command).wait()
        )

    def drain(self, host: int, asked: int) -> subprocess.Popen[bytes]:
        return self._start(asked, [DRIFTSUM, "drain", f"--ask={address(asked)}", address(host)])

    def note_status(self) -> None:
        """For whoever has to find out why the job is stuck."""
        live = [host for host, machine in enumerate(self.machines) if not machine.scrapped]
        for process in [self._start(it, [DRIFTSUM, "status", address(it)]) for it in live]:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)

    def agents(self, host: int) -> list[int]:
        def is_agent(pid: int) -> bool:
            with contextlib.suppress(OSError):
                return Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"agent"]
            return False

        return [pid for pid in self.machines[host].processes() if is_agent(pid)]

    def wait(self, seconds: float, until: Callable[[], bool] = lambda: False) -> bool:
        deadline = time.time() + seconds
        while not until() and (left := deadline - time.time()) > 0:
            time.sleep(min(left, 0.1))
            self.watch()
        return until()

    def watch(self) -> None:
        for event in self._reader.news():
            self._learn(event)
        for name, process in list(self.living.items()):
            if network_of(process.pid) is None:
                self.note("gone", pid=self.living.pop(name).pid)
        for host, launcher in list(self.launchers.items()):
            if (code := launcher.poll()) is not None:
                self.note("exited", host=host, code=code)
                self.is_lost |= code == JOB_IS_LOST or (code == 1 and self.may_lack_quorum)
                del self.launchers[host]
        for host, machine in enumerate(self.machines):
            for rank, started in list(machine.ranks.items()):
                if started.poll() and not (machine.scrapped or self.is_lost or self.is_ending):
                    self._start_rank(host, rank)

    def _learn(self, event: Event) -> None:
        name = event["process"]
        if event["event"] == "born":
            self.living[name] = Process(event["rank"], event["pid"], event["host"])
        elif event["event"] == "sent" and name in self.living:
            self._senders[event["ticket"]] = event["at"], self.living[name]
        elif event["event"] == "failed" and not self.job.launcher:
            self.is_lost |= event["name"] in ("StateLost", "GroupLost")
        elif event["event"] == "commit":
            senders = [self._senders.get(ticket) for ticket in event["tickets"] or [] if ticket]
            if senders and all(senders):
                times, processes = zip(*filter(None, senders), strict=True)
                self.progress = max(self.progress, min(times))
                if len(processes) == self.job.world:
                    self.whole_progress, self.members = min(times), list(processes)
