"""Workloads that are a series of short stories, each with a job of its own.

A story is a method of the workload's `Stories`. It ends by noting what it `saw`, and the workload's
`EXPECTED` says, for each kind of note, which values are right.
"""

from __future__ import annotations

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from testing.checks.faults.cluster import address
from testing.checks.trials import callers, trial

ALLOWANCE = 3  # For a busy machine.
LIMIT_SECONDS = 90
DRIFTSUM = shutil.which("driftsum", path=Path(sys.executable).parent) or "driftsum"


class Stories(trial.Trial):
    def plan(self) -> list[tuple]:
        """Each story's method, followed by its arguments."""
        raise NotImplementedError

    def run(self, seconds: float) -> None:
        """Tells each story once, however long that takes."""
        env, job = self.env, self.job
        for number, (story, *arguments) in enumerate(self.plan()):
            self.number, self.env = number, env | {"STORY": str(number)}
            self.job = job | {"story": story.__name__}
            self.log("launch", name=story.__name__, number=self.number, arguments=arguments)
            story(*arguments)
            for machine in self.machines:
                machine.kill_all()
        self.log("end")

    def saw(self, kind: str, value) -> None:
        self.log(kind, value=value, number=self.number)

    def notes(self, event: str, **fields) -> list[dict]:
        """This story's, so far."""
        wanted = (fields | {"event": event, "number": self.number}).items()
        return [it for it in trial.read(self.folder) if wanted <= it.items()]

    def wait_until(self, condition: Callable) -> None:
        deadline = time.time() + LIMIT_SECONDS
        while not condition():
            if time.time() > deadline:
                self.log("stuck", number=self.number, line=sys._getframe(1).f_lineno)
                return
            time.sleep(0.2)

    def await_notes(self, event: str, count: int, **fields) -> list[dict]:
        self.wait_until(lambda: len(self.notes(event, **fields)) >= count)
        return self.notes(event, **fields)

    def hostfile(self, hosts: int) -> Path:
        path = self.folder / f"hosts-{self.number}"
        path.write_text("".join(f"{address(host)}\n" for host in range(hosts)))
        return path

    def launch(self, host: int, launcher: list, **variables: str) -> subprocess.Popen:
        """Has `launcher` run the workload's module with the arguments `rank FOLDER`."""
        told = ("DRIFTSUM_WORLD_SIZE", "DRIFTSUM_SEEDS")
        env = {name: value for name, value in self.env.items() if name not in told} | variables
        command = [*launcher, sys.executable, "-m", self.name, "rank", self.folder]
        return subprocess.Popen([*self.machines[host]._enter, *command], env=env)


def exit_codes(launchers: list[subprocess.Popen]) -> list[int | None]:
    deadline = time.time() + LIMIT_SECONDS
    for launcher in launchers:
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(max(0, deadline - time.time()))
    return [launcher.returncode for launcher in launchers]


def in_story(note: Callable) -> Callable:
    number = int(os.environ["STORY"])
    return lambda event, **fields: note(event, number=number, **fields)


def launched_note(folder: str) -> Callable:
    """The `note` of a rank that a launcher has started."""
    rank = int(os.environ.get("RANK") or os.environ["OMPI_COMM_WORLD_RANK"])
    file = Path(folder, f"rank-{rank}-{time.time_ns()}.jsonl").open("wb", 0)  # noqa: SIM115

    def note(event: str, **fields) -> None:
        line = {"event": event, "at": time.time(), "rank": rank, **fields}
        file.write(json.dumps(line).encode() + b"\n")

    return in_story(note)


def violations(expected: dict, job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    """`expected` maps each kind of note to a test of its value. Every kind must occur."""
    for kind, is_right in expected.items():
        notes = [it for it in events if it["event"] == kind]
        if not notes:
            yield f"no story got as far as {kind!r}"
        yield from (f"{kind}: {it}" for it in notes if not is_right(it["value"]))
    jobs = defaultdict(list)
    for it in events:
        jobs[it.get("number"), it.get("launch")].append(it)
    for (number, _), own in jobs.items():
        steps = Counter()
        yield from (f"story {number}: {text}" for text in callers.violations(job, own, steps))
        counts.update(steps)
