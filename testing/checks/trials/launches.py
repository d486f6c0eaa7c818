"""One launch of `driftsum run` after another on four hosts, each with a story of its own.

    python -m testing.checks.trials.launches FOLDER SEED

All have one hostfile and one token, and each has a name. The record has every rank's lives and
sums, each launcher's exit code, and what was left running.
`STORIES` says how each must end.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGKILL, SIGTERM

import driftsum
from testing.checks.faults.cluster import address, send
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, WORLD, LAST, MIDDLE = 4, 8, 40, 20
TIMEOUT, LAUNCH_SECONDS, AGENT_SECONDS, MAX_RESTARTS = 15, 75, 12, 2
RESTART = ["--restart", f"--max-restarts={MAX_RESTARTS}", "--host-timeout=5s"]
ALL = list(range(HOSTS))
# The launcher's flags, and the hosts on which it must fail. If there are none, all must succeed.
STORIES = {
    "healthy": (["--restart"], []),
    "ranks_fail": (RESTART, []),
    "killed_in_final_save": (RESTART, [0]),
    "all_fail_after_closing": (RESTART, ALL),
    "shard_is_lost": (RESTART, ALL),
    "job_restarts": (["--restart-job", *RESTART[1:]], []),
    "rank_keeps_failing": (RESTART, ALL),
    "two_at_once": ([], []),
    "one_after_another": (RESTART, []),
    "half_is_lost": ([], ALL),
    "relaunch": ([], []),
    "hosts_finish_early": ([], []),
    "launchers_are_ended": (RESTART, ALL),
}
PLAIN = {"half_is_lost", "relaunch", "hosts_finish_early"}


def draw(seed: int) -> dict:
    layout = [[2 * host, 2 * host + 1] for host in range(HOSTS)]
    return {"layout": layout, "rails": 1, "max_missing": 2 * (seed % 2)}


def fail(how: str, comm: driftsum.Communicator) -> None:
    if how == "exit":
        sys.exit(1)
    if how == "raise":
        raise OSError("as planned")
    os.kill(comm.agent_pid if how == "agent" else os.getpid(), SIGKILL)


def train(story: str, launch: str, note: Callable) -> None:
    # If the others could do without a rank that keeps failing, they would wait for it for ever.
    needs_all = {"max_missing": 0, "timeout": TIMEOUT / 3} if story == "rank_keeps_failing" else {}
    it = Stepper(note, 1000, **{"replica_size": 2, "timeout": TIMEOUT} | needs_all)
    comm, rng = it.comm, random.Random(launch)
    is_first_life = not int(os.environ.get("DRIFTSUM_RESTARTS", 0))
    is_first_run = not int(os.environ.get("DRIFTSUM_RUN", 0))
    ways = rng.sample(["exit", "raise", "kill", "agent"], 4)
    # Three ranks fail, each in its own way: all inside an iteration, or all between two.
    doom = dict(zip(rng.sample(range(WORLD), 3), zip([8, 16, 24], ways, strict=False), strict=True))

    def mishap(number: int) -> None:
        if story == "ranks_fail" and is_first_life and number == doom.get(comm.rank, [-1])[0]:
            note("failing", name=(how := doom.pop(comm.rank)[1]))
            fail(how, comm)
        loses_shard = story == "shard_is_lost" or (story == "job_restarts" and is_first_run)
        if loses_shard and number == MIDDLE and comm.shard == 0:
            time.sleep(0.3)
            fail("kill", comm)
        if story == "rank_keeps_failing" and comm.rank == 0:
            fail("kill", comm)

    # The job ends only with everyone in it, so that no replacement comes too late.
    while it.state[1] < LAST:
        it.attempt(mishap if ways[3] in ("exit", "raise") else lambda number: None)
        if ways[3] not in ("exit", "raise"):
            mishap(comm.committed)
        time.sleep(0.02)
    if story == "killed_in_final_save" and comm.rank == 0:
        time.sleep(1)
        fail("kill", comm)
    if story == "all_fail_after_closing":
        comm.close()
        fail(ways[0] if ways[0] != "agent" else "raise", comm)
    time.sleep(4 if story == "one_after_another" and comm.rank == 0 else 0)


def take_steps(story: str, note: Callable) -> None:
    it = Stepper(note, 1000, timeout=TIMEOUT / 3, max_missing=0)
    half = it.comm.group(range(WORLD // 2)) if it.comm.rank < WORLD // 2 else None
    for key in itertools.count() if story == "half_is_lost" else range(LAST + 1):
        it.step(it.comm, key, persists=False)
        time.sleep(0.02)
    if story == "hosts_finish_early" and half:
        for key in range(LAST + 1, 3 * LAST):
            it.step(half, key, persists=False)
            time.sleep(0.08)


def be_launched(folder: str) -> None:
    """A relaunch has the very same command as its forerunner, so the story is in a variable."""
    story, launch, rank = os.environ["STORY"], os.environ["LAUNCH"], int(os.environ["RANK"])
    file = Path(folder, f"rank-{rank}-{time.time_ns()}.jsonl").open("wb", 0)  # noqa: SIM115
    place = {"rank": rank, "launch": launch, "run": int(os.environ.get("DRIFTSUM_RUN", 0))}

    def note(event: str, **fields) -> None:
        file.write(
            json.dumps({"event": event, "at": time.time()} | place | fields).encode() + b"\n"
        )

    note("born")
    if story in PLAIN:
        take_steps(story, note)
    else:
        train(story, launch, note)
    note("finished")


class Launches(trial.Trial):
    def run(self, seconds: float) -> None:
        for name in ("WORLD_SIZE", "SEEDS"):
            del self.env[f"DRIFTSUM_{name}"]
        self.env["TMPDIR"], self.numbers = str(self.folder), itertools.count()
        (self.folder / "hosts").write_text("".join(f"{address(host)}\n" for host in ALL))
        end = time.time() + seconds
        for story in itertools.cycle([story for story in STORIES if story != "relaunch"]):
            getattr(self, story, self.tell)(story)
            self.sweep(story)
            if time.time() > end:
                return self.log("end")

    def launch(self, story: str, argument: str = "") -> Callable[[int], subprocess.Popen]:
        """Gives what starts this launch on a host."""
        launch = f"{self.job['seed']}.{next(self.numbers)}"
        self.log("launch", launch=launch, name=story)
        driftsum_path = shutil.which("driftsum", path=Path(sys.executable).parent) or "driftsum"
        command = [driftsum_path, "run", "-n2", "--hostfile", self.folder / "hosts"]
        command += [
            *STORIES[story][0],
            "--",
            sys.executable,
            "-m",
            "testing.checks.trials.launches",
        ]
        command += ["rank", self.folder, argument]

        def start(host: int) -> subprocess.Popen:
            env = self.env | {"STORY": story, "LAUNCH": launch, "DRIFTSUM_JOB": launch}
            process = subprocess.Popen([*self.machines[host]._enter, *command], env=env)
            process.place = {"launch": launch, "host": host}
            process.deadline = time.time() + LAUNCH_SECONDS
            return process

        return start

    def reap(self, launchers) -> None:
        for process in list(launchers):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(0, process.deadline - time.time()))
            self.log("exited", code=process.returncode, **process.place)

    def await_middle(self, launcher: subprocess.Popen) -> None:
        while launcher.poll() is None and time.time() < launcher.deadline:
            text = max(self.folder.glob("rank-0-*"), default=self.folder / "hosts").read_text()
            if f'"{launcher.place["launch"]}"' in text and f'"key": {MIDDLE},' in text:
                return
            time.sleep(0.01)

    def sweep(self, story: str) -> None:
        deadline = time.time() + AGENT_SECONDS
        while (pids := self.running()) and time.time() < deadline:
            time.sleep(0.05)
        self.log("swept", story=story, left=pids)
        for machine in self.machines:
            machine.kill_all()

    def running(self) -> list[int]:
        return [pid for machine in self.machines for pid in machine.processes()]

    def tell(self, story: str) -> None:
        self.reap(map(self.launch(story), self.rng.sample(ALL, HOSTS)))

    def two_at_once(self, story: str) -> None:
        first, second = self.launch(story, "first"), self.launch(story, "second")
        launchers = [first(0), first(1), second(2), second(3)]
        time.sleep(2)
        self.reap([*launchers, first(2), first(3), second(0), second(1)])

    def one_after_another(self, story: str) -> None:
        first, second = self.launch(story, "first"), self.launch(story, "second")
        later = []
        for launcher in [first(host) for host in reversed(ALL)]:
            self.reap([launcher])
            later.append(second(launcher.place["host"]))
        self.reap(later)

    def half_is_lost(self, story: str) -> None:
        """Then each host is launched again as soon as it is free."""
        launchers = [*map(self.launch(story), ALL)]
        self.await_middle(launchers[0])
        pids = [pid for machine in self.machines[2:] for pid in machine.processes()]
        send(pids, SIGKILL)
        again, later = self.launch("relaunch"), []
        for launcher in reversed(launchers):
            self.reap([launcher])
            later.append(again(launcher.place["host"]))
        self.reap(later)

    def hosts_finish_early(self, story: str) -> None:
        """Their agents end with them, as when a pod does."""
        launchers = [*map(self.launch(story), ALL)]
        for host in reversed(ALL):
            self.reap([launchers[host]])
            self.machines[host].kill_all()

    def launchers_are_ended(self, story: str) -> None:
        launchers = [*map(self.launch(story), ALL)]
        self.await_middle(launchers[0])
        send([launcher.pid for launcher in launchers], self.rng.choice([SIGTERM, SIGKILL]))
        self.reap(launchers)


JOB = Launches


def wrong_ending(story: str, events: list[dict]) -> Iterator[str]:
    codes = {it["host"]: it["code"] for it in events if it["event"] == "exited"}
    failing = STORIES[story][1]
    if None in codes.values():
        yield f"a launcher hung: {codes}"
    elif any(codes[host] == 0 for host in failing) or (not failing and any(codes.values())):
        yield f"the exit codes are {codes}"
    runs = {it["run"] for it in events if "run" in it}
    if runs != ({0, 1} if story == "job_restarts" else {0}):
        yield f"there were the runs {runs}"
    last = [it for it in events if it.get("run") == max(runs, default=0)]
    reached = {it["rank"] for it in last if it["event"] == "result" and it["key"] >= LAST}
    finished = {it["rank"] for it in last if it["event"] == "finished"}
    for host in (host for host, code in codes.items() if code == 0):
        if not {2 * host, 2 * host + 1} <= reached & finished:
            yield f"host {host} exited with 0, though its ranks had not done their work"
    lives = Counter(it["rank"] for it in last if it["event"] == "born")
    if story == "rank_keeps_failing" and lives[0] != 1 + MAX_RESTARTS:
        yield f"rank 0 was started {lives[0]} times"
    if story == "healthy" and set(lives.values()) != {1}:
        yield f"ranks were started again: {lives}"


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    for start in (it for it in events if it["event"] == "launch"):
        story, own = start["name"], [it for it in events if it.get("launch") == start["launch"]]
        found = list(wrong_ending(story, own))
        # A second iteration 0 shows as different sums, and another launch's array as a stranger's.
        for run in {it["run"] for it in own if "run" in it}:
            kind, steps = job | {"transactional": story not in PLAIN}, Counter()
            found += callers.violations(kind, [it for it in own if it.get("run") == run], steps)
            counts.update(steps)
        yield from (f"{story} ({start['launch']}): {text[:300]}" for text in found[:2])
    for it in events:
        if it["event"] == "swept" and it["left"]:
            yield f"{it['story']}: processes were left running: {it['left']}"


FORGERIES = [
    *(forgery for forgery in callers.FORGERIES if forgery[1] != "received"),
    ("drew", "launch", lambda _: "another"),
    ("exited", "code", lambda _: 1),
    ("exited", "code", lambda _: None),
    ("finished", "launch", lambda _: "another"),
    ("born", "run", lambda run: run + 1),
    ("swept", "left", lambda _: [1]),
]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.launches"))
