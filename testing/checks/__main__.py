"""Runs recorded jobs under faults, and checks their records."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testing.checks.faults.ambush import AmbushJob, EncoreJob, draw_ambush_job
from testing.checks.faults.cluster import ISOLATE
from testing.checks.faults.job import Job, draw_job
from testing.checks.faults.outages import KINDS, draw_outage_job
from testing.checks.faults.overlap import ShapedJob, draw_shaped_job
from testing.checks.faults.storms import StormyJob, draw_stormy_job
from testing.checks.lifecycle import __main__ as lifecycle
from testing.checks.verify.audit import checker_for
from testing.checks.verify.drops import slow_nics, wrongful_drops
from testing.checks.verify.steps import read
from testing.checks.verify.timing import Timing
from testing.checks.workloads.families import (
    ENCORE,
    FAMILIES,
    SHARDED,
    STORMY,
    TRAINING,
    family_of,
    workload,
)

# How a job is drawn and run, by its seed's hundreds.
JOBS = dict.fromkeys(FAMILIES, (draw_shaped_job, ShapedJob))
JOBS |= dict.fromkeys(STORMY, (draw_stormy_job, StormyJob))
JOBS |= dict.fromkeys(TRAINING, (draw_ambush_job, AmbushJob))
JOBS |= dict.fromkeys(ENCORE, (draw_ambush_job, EncoreJob))
JOBS |= {family: (draw_outage_job, KINDS[name]) for family, name in SHARDED.items()}

PROGRAM = [sys.executable, "-m", "testing.checks"]
# No task empties this folder. A seed doesn't fix the timing, so its record is the only evidence.
FAILED_RECORDS = Path(__file__).parents[2] / "target" / "failed-records"
BRIEF_TRIALS = [("lenders", 0), ("lenders", 1)]


def record(folder: Path, seed: int, seconds: float, max_ranks: int, rack_size: int = 0) -> None:
    folder.mkdir(parents=True)
    job = JOBS[seed // 100][0](seed) if seed // 100 in JOBS else draw_job(seed, max_ranks)
    (folder / "job.json").write_text(json.dumps(job | {"rack_size": rack_size}))
    command = [*ISOLATE, *PROGRAM, "inside", folder.resolve(), str(seconds)]
    with (folder / "output.txt").open("w") as output:
        root = Path(__file__).parents[2]
        subprocess.run(command, cwd=root, stdout=output, stderr=output, check=True)


def judge(folder: Path) -> bool:
    """A record of several jobs has a folder for each."""
    verdicts = [judge_run(run, folder) for run in sorted(folder.glob("run-*")) or [folder]]
    return all(verdicts)


def judge_run(folder: Path, record: Path) -> bool:
    events = read(folder)
    checker = checker_for(events)
    found = list(checker.violations())
    job = json.loads(path.read_text()) if (path := record / "job.json").exists() else {}
    output = path.read_text(errors="replace") if (path := record / "output.txt").exists() else ""
    found += [(16, line) for line in output.splitlines() if "panicked" in line]
    remarks = []
    if job and checker.starts:
        warnings = slow_nics(output)
        timing = Timing(events, job, warnings)
        found, remarks = [*found, *timing.overdue()], list(timing.remarks())
        # PyTorch's own calls aren't recorded, so nothing shows whether a rank was late with them.
        if family_of(job["seed"]) != "pytorch":
            found += [(15, text) for text in wrongful_drops(events, job, warnings)]
    print(f"{folder}: {len(found)} violations; {json.dumps(dict(sorted(checker.counts.items())))}")
    shown: Counter[int] = Counter()
    for promise, text in found:
        shown[promise] += 1
        if shown[promise] <= 3:
            print(f"  promise {promise}: {text}")
    for text in remarks:
        print(f"  timing: {text}")
    return not found


def check(folder: Path, seed: int, seconds: float, max_ranks: int, rack_size: int = 0) -> bool:
    """Records and judges a run. Unless it passes, a copy of its record is kept."""
    has_passed = False
    try:
        record(folder, seed, seconds, max_ranks, rack_size)
        has_passed = judge(folder)
    finally:
        if not has_passed and folder.exists():
            kept = FAILED_RECORDS / f"seed-{seed}-{time.time_ns()}"
            shutil.copytree(folder, kept, ignore=shutil.ignore_patterns("*.socket"))
            print(f"  Its record is kept in {kept}")
    return has_passed


def first_seeds() -> list[int]:
    """Of each family a transactional job, and a plain one if it has any."""
    firsts = [100 * family for family in sorted(JOBS)]
    sizes = {
        seed: workload(seed, 12, 1).replica_size for first in firsts for seed in (first, first + 3)
    }
    return firsts + [seed + 3 for seed in firsts if sizes[seed] and not sizes[seed + 3]]


def run_briefly(folder: Path, seconds: float, jobs: int) -> list[bool]:
    """Records and judges the first seeds of every family and `BRIEF_TRIALS`, several at a time."""

    def passes(run: tuple[str, int]) -> bool:
        kind, seed = run
        name, command = kind, [sys.executable, "-m", f"testing.checks.trials.{kind}"]
        if kind == "seed":
            name, command = family_of(seed), [*PROGRAM, "run"]
        done = subprocess.run(
            [*command, folder.resolve(), str(seed), f"--seconds={seconds}"],
            cwd=Path(__file__).parents[2],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        verdict, details = "passed", ""
        if done.returncode:
            output = folder / f"{kind}-{seed}" / "output.txt"
            last_words = output.read_text(errors="replace")[-3000:] if output.exists() else ""
            verdict, details = "FAILED", done.stdout + last_words
        print(f"{verdict}  {name} (seed {seed})\n{details}", end="", flush=True)
        return done.returncode == 0

    with ThreadPoolExecutor(jobs) as pool:
        return list(pool.map(passes, BRIEF_TRIALS + [("seed", seed) for seed in first_seeds()]))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m testing.checks", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record each seed on this machine, and check it")
    run.add_argument("folder", type=Path)
    run.add_argument("seeds", type=int, nargs="+")
    run.add_argument("--seconds", type=float, default=40)
    run.add_argument("--max-ranks", type=int, default=64)
    run.add_argument("--rack-size", type=int, default=0, help="name racks of so many hosts")
    brief = commands.add_parser(
        "brief", help="the same, briefly, for the first seeds of every family"
    )
    brief.add_argument("folder", type=Path)
    brief.add_argument("--seconds", type=float, default=10)
    brief.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)) // 8 or 1)
    verify = commands.add_parser("verify", help="check records made here or elsewhere")
    verify.add_argument("folders", type=Path, nargs="+")
    inside = commands.add_parser("inside", help="what `run` starts inside its namespaces")
    inside.add_argument("folder", type=Path)
    inside.add_argument("seconds", type=float)
    options = parser.parse_args()

    passed = []
    if options.command == "inside":
        if os.getpid() != 1:
            parser.error("this signals every process that it sees, so only `run` may start it")
        job = json.loads((options.folder / "job.json").read_text())
        _, kind = JOBS.get(job["seed"] // 100, (draw_job, Job))
        kind(options.folder, job).run(options.seconds)
        # When process 1 exits, the kernel refuses new threads a moment before it kills the others.
        # A rank that started one just then would record a crash.
        if os.getpid() == 1:  # So this reaches only the run's own namespace.
            with contextlib.suppress(ProcessLookupError):
                os.kill(-1, signal.SIGKILL)
    elif options.command == "brief":
        passed = run_briefly(options.folder, options.seconds, options.jobs)
        # These mostly wait, so more of them fit side by side.
        seeds, jobs = lifecycle.BRIEF_SEEDS, 4 * options.jobs
        passed.append(lifecycle.run(options.folder.resolve(), seeds, options.seconds, jobs))
    elif options.command == "verify":
        passed = [judge(folder) for folder in options.folders]
    else:
        for seed in options.seeds:
            folder = options.folder / f"seed-{seed}"
            passed.append(
                check(folder, seed, options.seconds, options.max_ranks, options.rack_size)
            )
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
