"""Jobs that are launched again, and must neither go back nor go too far.

    python -m testing.checks.trials.relaunches FOLDER SEED

In the first stories all hosts but one restart with empty disks, while that one is out of reach.
In the others a job resumes at its last iteration, and a rank fails as it loads its checkpoint.
"""

from __future__ import annotations

import os
import re
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import numpy as np

from testing.checks.faults.cluster import send
from testing.checks.trials import callers, folders, stories, trial
from testing.checks.trials.stepper import Stepper

HOSTS, HOST_TIMEOUT, ENDLESS = 4, 2, 10**9
FAULTS = ["killed after init", "killed", "raises", "sleeps"]


def draw(seed: int) -> dict:
    layout = [[host] for host in range(HOSTS)]
    return {"layout": layout, "rails": 1, "max_missing": 1, "transactional": False}


def is_due(fault: str) -> bool:
    """True once, on the rank that the story has chosen."""
    flag = Path(os.environ["FLAGS"], f"{fault}-{os.environ['RANK']}")
    if exists := flag.exists():
        flag.unlink()
    return exists


class Resumer(Stepper):
    def persist(self, action: Callable) -> object:
        comm = super().persist(action)
        if is_due("killed after init"):
            time.sleep(0.5)
            os.kill(os.getpid(), SIGKILL)
        return comm

    def load(self, saved: np.ndarray) -> None:
        if is_due("raises"):
            raise OSError("a bad disk")
        if is_due("killed"):
            os.kill(os.getpid(), SIGKILL)
        time.sleep(6 * is_due("sleeps"))
        super().load(saved)


def be_launched(folder: str) -> None:
    note = stories.launched_note(folder)
    rank = Resumer(note, 1000, replica_size=int(os.environ["SIZE"]), timeout=60)
    while rank.comm.committed < int(os.environ["COUNT"]):
        rank.attempt()
        time.sleep(0.03)
    rank.comm.close()


class Relaunches(stories.Stories):
    launches = 0

    def plan(self) -> list[tuple]:
        plan: list[tuple] = [(self.at_the_end, fault) for fault in FAULTS]
        absences = [(how, saves) for how in ("cut", "pause") for saves in (False, True)]
        return [(self.absent_holder, *it) for it in absences] + plan

    def launch_on(self, hosts: list[int], size: int = 1, count: int = ENDLESS) -> list:
        """Each launch has an empty home, as a new container has."""
        self.launches += 1
        missing = self.job["max_missing"] if count == ENDLESS else size
        (home := self.folder / f"home-{self.launches}").mkdir()
        command = [stories.DRIFTSUM, "run", "-n1", "--hostfile", self.hostfile(HOSTS)]
        command += [self.restart, f"--host-timeout={HOST_TIMEOUT}s", "--"]
        env = {"HOME": str(home), "TMPDIR": str(home), "FLAGS": str(self.folder)}
        env |= {"DRIFTSUM_JOB": f"job {self.number}", "DRIFTSUM_MAX_MISSING": str(missing)}
        return [self.launch(it, command, SIZE=str(size), COUNT=str(count), **env) for it in hosts]

    def begin(self, saves: bool, size: int) -> None:
        self.restart = self.rng.choice(["--restart", "--restart-job"])
        if saves:
            self.env["DRIFTSUM_CHECKPOINTS"] = str(self.folder / f"saves-{self.number}")
            self.env["DRIFTSUM_CHECKPOINT_EVERY"] = "1s"
        self.launch_on([*range(HOSTS)], size)
        self.await_notes("result", 60, rank=0, whole=True)
        self.wait_until(lambda: not saves or self.saved(size))

    def saved(self, size: int) -> int:
        files = self.folder.glob(f"saves-{self.number}/iteration-*/shard-*-of-{size}")
        whole = [name for name, n in Counter(it.parent.name for it in files).items() if n == size]
        return max((int(re.findall(r"\d+", name)[0]) for name in whole), default=0)

    def kill(self, hosts: list[int]) -> None:
        self.harm("kill_host", hosts)
        send(pids := [pid for host in hosts for pid in self.machines[host].processes()], SIGSTOP)
        send(pids, SIGKILL)
        for host in hosts:
            self.machines[host].kill_all()

    def absent_holder(self, how: str, saves: bool) -> None:
        self.begin(saves, 1)
        holder = self.machines[self.rng.randrange(HOSTS)]
        others = [host for host in range(HOSTS) if host != holder.number]
        # Stopped first, so that they commit nothing which the holder lacks.
        send([pid for host in others for pid in self.machines[host].processes()], SIGSTOP)
        holder.filter("away", "drop") if how == "cut" else send(holder.processes(), SIGSTOP)
        for _ in range(self.rng.randint(1, 2)):
            self.kill(others)
            self.launch_on(others)
            time.sleep(4 * HOST_TIMEOUT)
        holder.filter("away", None) if how == "cut" else send(holder.processes(), SIGCONT)
        count = len(self.notes("result", whole=True))
        self.await_notes("result", count + 20 * HOSTS, whole=True)
        keys = [it["key"] for it in sorted(self.notes("drew"), key=lambda it: it["at"])]
        self.saw("went back", int((np.maximum.accumulate(keys) - keys).max()))

    def at_the_end(self, fault: str) -> None:
        self.begin(True, 2)
        self.kill([*range(HOSTS)])
        (flag := self.folder / f"{fault}-{self.rng.randrange(HOSTS)}").touch()
        before = len(self.notes("drew"))
        codes = stories.exit_codes(self.launch_on([*range(HOSTS)], 2, self.saved(2)))
        self.saw("codes", codes)
        self.saw("was struck", not flag.exists())
        self.saw("further bodies", len(self.notes("drew")) - before)


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from stories.violations(EXPECTED, job, events, counts)
    yield from folders.wrong_states([it | {"launch": it.get("number")} for it in events])


JOB = Relaunches
EXPECTED = {
    "went back": lambda iterations: iterations <= 1,
    "codes": lambda codes: codes == [0] * HOSTS,
    "was struck": bool,
    "further bodies": lambda count: count == 0,
}
FORGERIES = [
    *callers.FORGERIES,
    ("went back", "value", lambda _: 2),
    ("further bodies", "value", lambda _: 1),
]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.relaunches"))
