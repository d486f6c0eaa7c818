"""Runs callers.py and habits.py under the faults of faults.py, and judges them.

A workload is a module with `draw(seed)`, `rank_main(job, note)`, `violations(job, events, counts)`
and `FORGERIES`. Each forgery spoils one event of a record that has passed, and must be noticed.
A workload with faults of its own also has `JOB`, a subclass of `Trial`.
One that must build something first has `prepare(folder)`.
"""

from __future__ import annotations

import argparse
import copy
import ctypes
import importlib
import json
import multiprocessing
import os
import subprocess
import sys
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType

from testing.checks.faults.cluster import ISOLATE, network_of
from testing.checks.faults.job import Job
from testing.checks.faults.tails import Tail

# Ranks are forked from a process that has imported the workload, so that a restart is quick.
FORKS = multiprocessing.get_context("forkserver")
COMEBACK_SECONDS = 30


def be_rank(name: str, job: dict, folder: Path, network: str, env: dict[str, str]) -> None:
    if ctypes.CDLL(None).setns(os.open(network, os.O_RDONLY), 0):
        raise OSError(f"cannot enter {network}")
    os.environ.update(env)
    rank = int(env["DRIFTSUM_RANK"])
    file = (folder / f"rank-{rank}-{time.time_ns()}.jsonl").open("wb", 0)

    def note(event: str, **fields) -> None:
        line = {"event": event, "at": time.time(), "rank": rank, **fields}
        file.write(json.dumps(line).encode() + b"\n")

    try:
        importlib.import_module(name).rank_main(job, note)
    except Exception:
        note("crashed", text=traceback.format_exc())


class Process(FORKS.Process):  # type: ignore[name-defined]
    def wait(self) -> None:
        self.join()


class Trial(Job):
    def __init__(self, folder: Path, job: dict, name: str):
        super().__init__(folder, job | {"rack_size": 0, "max_bytes": 0, "state_bytes": 0})
        self.job, self.name, self.groups = job, name, {}.values()
        del self.env["DRIFTSUM_NICS"]
        self.env["DRIFTSUM_MAX_MISSING"] = str(job["max_missing"])
        FORKS.set_forkserver_preload([name])

    def start(self, host: int, ranks: list[int]) -> None:
        machine = self.machines[host]
        for rank in ranks:
            network, env = f"/proc/{machine._holder.pid}/ns/net", {"DRIFTSUM_RANK": str(rank)}
            process = Process(
                target=be_rank, args=(self.name, self.job, self.folder, network, self.env | env)
            )
            process.start()
            machine.ranks[rank] = process
            # Faults find a host's processes by their namespace, and would miss one still outside.
            while process.is_alive() and network_of(process.pid) != machine._network:
                time.sleep(0.002)

    def episode(self) -> None:
        if not self.job.get("nobody_dies"):
            return super().episode()
        kinds = [self.pause, self.isolate, self.partial, self.bad_link, self.slow]
        faults = [self.rng.choice(kinds)(host) for host in self.victims()]
        return self.play(faults, [self.moment() for _ in faults])

    def saw_whole_step(self, rank: int, since: float) -> bool:
        """Also replaces the ranks that have left by themselves."""
        for host, machine in enumerate(self.machines):
            self.start(host, [r for r, process in machine.ranks.items() if process.exitcode == 0])
        return super().saw_whole_step(rank, since)

    def shows_whole_step(self, tail: Tail) -> bool:
        for event in tail.news():
            if event.get("whole") and event.get("ticket") in tail.calls:
                return True
            # A `Replica` draws no tickets, but begins an iteration only after the last commit.
            if event["event"] in ("drew", "commit"):
                tail.calls.add(event.get("ticket"))
        return False


def read(folder: Path) -> list[dict]:
    """Each process's events are in order. A line that a kill has cut short is left out."""
    return [
        json.loads(line) | {"process": path.stem}
        for path in sorted(folder.glob("*.jsonl"))
        for line in path.read_text().split("\n")[:-1]
    ]


def was_meant_to_crash(crash: dict, events: list[dict]) -> bool:
    faults = [it for it in events if it["event"] == "fault" and crash["rank"] in it["ranks"]]
    if " is taken" in crash["text"]:
        # A frozen host that wakes beside its replacement is turned away.
        born = int(crash["process"].rpartition("-")[2]) / 1e9
        return any(it["kind"] == "twin" and born < it["at"] + 1 for it in faults)
    # These faults kill a loader's workers too, and PyTorch then ends the rank.
    kills = [it["at"] for it in faults if it["kind"] in ("kill_agent", "kill_host", "power_loss")]
    return "DataLoader worker" in crash["text"] and any(0 < crash["at"] - at < 5 for at in kills)


def general_violations(folder: Path, events: list[dict]) -> Iterator[str]:
    for event in events:
        if event["event"] == "crashed" and was_meant_to_crash(event, events):
            continue
        if event["event"] in ("crashed", "stuck", "wrong"):
            yield json.dumps(event).replace("\\n", "\n    ")
    # The first wait is for the start, which includes importing PyTorch.
    for event in [it for it in events if it["event"] == "whole"][1:]:
        if event["seconds"] > COMEBACK_SECONDS:
            yield f"after a repair, the job took {event['seconds']:.0f} s to become whole"
    if not any(event["event"] == "end" for event in events):
        yield "the run did not reach its end"
    yield from (it for it in (folder / "output.txt").read_text().splitlines() if "panicked" in it)


def unnoticed_forgeries(workload: ModuleType, job: dict, events: list[dict]) -> Iterator[str]:
    for kind, field, spoil in workload.FORGERIES:
        places = [at for at, it in enumerate(events) if it["event"] == kind and field in it]
        if places:
            forged = list(events)
            event = forged[places[0]] = copy.deepcopy(events[places[0]])
            event[field] = spoil(event[field])
            if not any(workload.violations(job, forged, Counter())):
                yield f"the checker missed a forged {field!r} in {kind!r}"


def main(name: str) -> int:
    workload = importlib.import_module(name)
    parser = argparse.ArgumentParser(prog=f"python -m {name}", description=workload.__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--verify", action="store_true", help="only judge the record again")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    folder = options.folder.resolve() / f"{name.rpartition('.')[2]}-{options.seed}"
    job = workload.draw(options.seed) | {"seed": options.seed, "all_seeds": True}
    if options.inside and os.getpid() == 1:
        try:
            getattr(workload, "JOB", Trial)(folder, job, name).run(options.seconds)
        except Exception:
            traceback.print_exc()
        os._exit(0)  # An ordinary exit would wait for the ranks.
    if not options.verify:
        folder.mkdir(parents=True)
        if hasattr(workload, "prepare"):
            workload.prepare(folder)
        command = [*ISOLATE, sys.executable, "-m", name, *sys.argv[1:], "--inside"]
        with (folder / "output.txt").open("w") as output:
            env = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
            env["PYTHONWARNINGS"] = "ignore::RuntimeWarning:runpy"
            subprocess.run(command, stdout=output, stderr=output, env=env, check=False)
    events = read(folder)
    counts = Counter(it["name"] if "name" in it else it["event"] for it in events)
    found = [*general_violations(folder, events), *workload.violations(job, events, counts)]
    found = found or list(unnoticed_forgeries(workload, job, events))
    print(f"{folder}: {len(found)} violations; {json.dumps(counts)}", *found[:5], sep="\n  ")
    return bool(found)
