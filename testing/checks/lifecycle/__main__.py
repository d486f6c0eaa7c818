"""Runs whole jobs under faults, one for each seed, and judges their records."""

from __future__ import annotations

import argparse
import json
import os
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testing.checks.faults.cluster import ISOLATE

from .departures import Departures
from .episodes import Episodes
from .forgeries import unnoticed
from .history import History
from .job import FIRST_SAVING_SEED, draw
from .record import Reader
from .site import Site
from .story import tell
from .verify import violations

ROOT = Path(__file__).parents[3]
PROGRAM = [sys.executable, "-m", "testing.checks.lifecycle"]
BRIEF_SEEDS = [*range(1, 13), FIRST_SAVING_SEED, FIRST_SAVING_SEED + 1]
# The shell stays as process 1, and reaps orphans as a real host's would.
INIT = ["sh", "-c", '"$@"; exit $?', "init"]


def record(folder: Path, seed: int, seconds: float) -> None:
    folder.mkdir(parents=True)
    command = [*ISOLATE, *INIT, *PROGRAM, "inside", str(folder), str(seed), f"--seconds={seconds}"]
    with (folder / "output.txt").open("w") as output:
        subprocess.run(command, cwd=ROOT, stdout=output, stderr=output, check=False)


def judge(folder: Path, seed: int) -> tuple[list[str], Counter[str]]:
    """What is wrong with a record, and counts of what is in it."""
    job, events = draw(seed), Reader(folder).news()
    history = History(job, events)
    counts = Counter(fault["kind"] for fault in history.faults)
    counts.update(commits=len(history.commits), evictions=len(history.notes["evicted"]))
    counts.update(f"exit {it['code']}" for it in history.notes["exited"])
    found = list(violations(history, counts))
    for log in folder.glob("host-*.log"):
        found += [it for it in log.read_text(errors="replace").splitlines() if "panicked" in it]
    return found or list(unnoticed(job, events, counts)), counts


def run(folder: Path, seeds: list[int], seconds: float, jobs: int) -> bool:
    """Keeps the records of the runs that fail."""

    def check(seed: int) -> Counter[str]:
        own = folder / f"lifecycle-{seed}"
        record(own, seed, seconds)
        # In a process of its own, so that judging one record doesn't wait for another.
        command = [*PROGRAM, "verify", str(folder), str(seed)]
        done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False)
        verdict, _, counts = done.stdout.rstrip().rpartition("\n")
        print(verdict or f"FAILED  lifecycle (seed {seed}): it could not be judged", flush=True)
        if not done.returncode:
            shutil.rmtree(own)
        return Counter(json.loads(counts or "{}")) + Counter(runs=1, failed=bool(done.returncode))

    with ThreadPoolExecutor(jobs) as pool:
        total = sum(pool.map(check, seeds), Counter[str]())
    print(json.dumps(dict(sorted(total.items()))))
    return not total["failed"]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m testing.checks.lifecycle", description=__doc__)
    parser.add_argument("command", choices=["run", "verify", "story", "inside"])
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--seconds", type=float, default=40, help="for how long episodes begin")
    parser.add_argument("--jobs", type=int, default=1, help="how many seeds run side by side")
    options = parser.parse_args()
    if options.command == "run":
        return not run(options.folder, options.seeds, options.seconds, options.jobs)
    if options.command == "inside":
        if os.getppid() != 1:
            parser.error("this changes the network that it is in, so only `run` may start it")
        site = Site(options.folder, draw(options.seeds[0]))
        (Departures if site.job.saves_itself else Episodes)(site).run(options.seconds)
        return 0
    has_failed = False
    for seed in options.seeds:
        folder = options.folder / f"lifecycle-{seed}"
        if options.command == "story":
            print(*tell(History(draw(seed), Reader(folder).news())), sep="\n")
            continue
        found, counts = judge(folder, seed)
        verdict = (
            f"FAILED  lifecycle (seed {seed}) in {folder}"
            if found
            else f"passed  lifecycle (seed {seed})"
        )
        print(verdict, *(f"  {text}" for text in found[:4]), json.dumps(counts), sep="\n")
        has_failed |= bool(found)
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
