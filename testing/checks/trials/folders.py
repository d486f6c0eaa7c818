"""A job that saves itself meets a full disk, and its folder meets other jobs.

    python -m testing.checks.trials.folders FOLDER SEED

Four hosts run two replicas under `driftsum run --restart`. The folder is a small tmpfs.
"""

from __future__ import annotations

import contextlib
import os
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from signal import SIGKILL

import driftsum
from testing.checks.faults.cluster import address, send
from testing.checks.trials import callers, stories, trial
from testing.checks.trials.stepper import Stepper

HOSTS, SIZE = [0, 1, 2, 3], 2
RIVALS = [4, 5]
FULL_SECONDS = 12


def draw(seed: int) -> dict:
    layout = [[host] for host in HOSTS + RIVALS]
    return {"layout": layout, "rails": 1, "max_missing": 0, "transactional": False}


def be_launched(folder: str) -> None:
    launched_note = stories.launched_note(folder)

    def note(event: str, **fields) -> None:
        launched_note(event, launch=int(os.environ["LAUNCH"]), **fields)

    note("born", pid=os.getpid())
    try:
        rank = Stepper(note, 20_000, replica_size=int(os.environ["SIZE"]) or None, timeout=60)
        while True:
            rank.attempt()
            time.sleep(0.03)
    except driftsum.Error as error:
        note("refused", kind=type(error).__name__, text=str(error))
        raise


class Folders(stories.Stories):
    launches = 0

    def plan(self) -> list[tuple]:
        return [(self.full_disk, "kill"), (self.full_disk, "notice"), (self.other_jobs,)]

    def begin(self) -> list[subprocess.Popen]:
        self.disk = self.folder / f"disk-{self.number}"
        self.disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "disk", self.disk], check=True)
        self.env |= {"DRIFTSUM_CHECKPOINTS": str(self.disk / "job")}
        self.env |= {"DRIFTSUM_CHECKPOINT_EVERY": self.rng.choice(["50ms", "500ms"])}
        self.env |= {"HOME": str(self.folder), "TMPDIR": str(self.folder)}
        launchers = self.launch_job()
        self.wait_until(lambda: self.saved() > 20)
        return launchers

    def launch_job(self, hosts: list[int] = HOSTS, size: int = SIZE, name: str = "job") -> list:
        self.launches += 1
        hostfile = self.folder / f"hosts-{self.launches}"
        hostfile.write_text("".join(f"{address(host)}\n" for host in hosts))
        command = [stories.DRIFTSUM, "run", "-n1", "--hostfile", hostfile, "--restart", "--"]
        env = {"DRIFTSUM_JOB": f"{name} {self.number}", "LAUNCH": str(self.launches)}
        return [self.launch(host, command, SIZE=str(size), **env) for host in hosts]

    def saved(self) -> int:
        """The count of iterations in the newest whole checkpoint."""
        firsts = self.disk.glob(f"job/iteration-*/shard-0-of-{SIZE}")
        whole = [it.parent.name for it in firsts if it.with_name(f"shard-1-of-{SIZE}").exists()]
        return max((int(re.findall(r"\d+", name)[0]) for name in whole), default=0)

    def complaints(self) -> int:
        return (self.folder / "output.txt").read_text().count("No space left")

    def fill(self) -> None:
        with contextlib.suppress(OSError), (self.disk / "filler").open("ab", 0) as file:
            while True:
                file.write(bytes(4096))

    def kill(self, hosts: list[int]) -> None:
        self.harm("kill_host", hosts)
        send([pid for host in hosts for pid in self.machines[host].processes()], SIGKILL)
        for host in hosts:
            self.machines[host].kill_all()

    def await_commits(self, launch: int) -> None:
        self.await_notes("result", len(self.notes("result", launch=launch)) + 80, launch=launch)

    def resume(self, hosts: list[int] = HOSTS) -> None:
        saved = self.saved()
        self.launch_job(hosts)
        self.await_commits(self.launches)
        keys = [it["key"] for it in self.notes("drew", launch=self.launches)]
        self.saw("resumed", [saved, min(keys, default=None)])

    def full_disk(self, ending: str) -> None:
        launchers, before, complaints = self.begin(), self.saved(), self.complaints()
        # The job frees room whenever it deletes an old checkpoint.
        self.wait_until(lambda: self.fill() or self.complaints() > complaints + 2 * SIZE)
        victim = self.rng.choice(self.notes("born"))
        self.harm("kill_ranks", [victim["rank"]])
        send([victim["pid"]], SIGKILL)
        self.await_commits(self.launches)
        if ending == "notice":
            for launcher in launchers:
                launcher.terminate()
            # The ranks have the last copy of the state, so they must outwait the full disk.
            until = time.time() + FULL_SECONDS
            self.wait_until(lambda: self.fill() or time.time() > until)
            self.saw("kept", [before, self.saved()])
            (self.disk / "filler").unlink()
            self.saw("codes after a notice", stories.exit_codes(launchers))
            last = max(it["key"] for it in self.notes("result", launch=self.launches))
            self.saw("kept", [last + 1, self.saved()])
        self.kill(HOSTS)
        self.saw("kept", [before, self.saved()])
        self.fill()
        self.resume()
        stale = self.saved()
        (self.disk / "filler").unlink()
        self.wait_until(lambda: self.saved() > stale)

    def be_refused(self, hosts: list[int], **options) -> None:
        self.launch_job(hosts, **options)
        refusals = self.await_notes("refused", 1, launch=self.launches)
        time.sleep(stories.ALLOWANCE)
        self.kill(hosts)
        first = min(refusals, key=lambda it: it["at"], default={})
        self.saw("refusal", [first.get("kind"), len(self.notes("result", launch=self.launches))])

    def other_jobs(self) -> None:
        self.begin()
        owner = self.launches
        self.be_refused(RIVALS, name="rival")
        self.await_commits(owner)
        self.kill(HOSTS)
        before = self.saved()
        for size in (0, 1, 4):
            self.be_refused(HOSTS, size=size)
        self.saw("kept", [before, self.saved()])
        for hosts in (HOSTS + RIVALS, RIVALS):
            self.resume(hosts)
            self.kill(hosts)


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    """Each launch's sums are judged by themselves, and its states across the story's launches."""
    yield from stories.violations(EXPECTED, job, events, counts)
    yield from wrong_states(events)


def wrong_states(events: list[dict]) -> Iterator[str]:
    drawn = {it["ticket"]: it for it in events if it["event"] == "drew"}
    folds, entered = set(), {}
    for it in events:
        if it["event"] == "result":
            state = (drawn[it["ticket"]]["state"] * 3 + sum(it["tickets"] or [])) % 2**64
            folds |= {(it["number"], 0, 0), (it["number"], it["key"] + 1, state)}
    for it in drawn.values():
        first = entered.setdefault((it["launch"], it["key"]), it["state"])
        if it["state"] != first or (it["number"], it["key"], first) not in folds:
            yield f"a rank entered with a wrong state: {it}"


JOB = Folders
EXPECTED = {
    "kept": lambda counts: 0 < counts[0] <= counts[1],
    "resumed": lambda counts: 0 < counts[0] == counts[1],
    "codes after a notice": lambda codes: set(codes) == {143},
    "refusal": lambda it: it == ["ConfigError", 0],
}
FORGERIES = [
    *callers.FORGERIES,
    ("kept", "value", lambda counts: [counts[0], 0]),
    ("resumed", "value", lambda counts: [counts[0], 0]),
    ("refusal", "value", lambda it: [it[0], 1]),
]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.folders"))
