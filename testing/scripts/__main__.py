"""Draws ordinary training scripts, and checks them against Gloo and under a fault at any line.

Each failure is printed with the options that repeat it.
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checking import Checker
from .faults import KINDS, Fault
from .fragments import FRONTS, parts_of
from .running import Runner, rank_command
from .script import Script


def _names(text: str) -> list[str]:
    return list(filter(None, text.split(",")))


def _seeds(text: str) -> range:
    first, _, end = text.partition("..")
    return range(int(first), int(end or int(first) + 1))


def _parse() -> argparse.Namespace:
    kinds = "; ".join(f"{name}: {it}" for name, it in KINDS.items())
    parser = argparse.ArgumentParser(
        "python -m testing.scripts", description=__doc__, epilog=f"The faults are {kinds}."
    )
    add = parser.add_argument
    add("--seeds", type=_seeds, default="0..10", help="A, or A..B, which leaves B out")
    add("--front", type=_names, default=list(FRONTS), help=f"some of {','.join(FRONTS)}")
    add("--faults", type=int, default=4, help="how many to try on each script, one in each run")
    add("--without", type=_names, default=[], help="fragments, tags, faults, and slots to spare")
    add("--only", type=_names, help="these fragments, in place of drawn ones")
    add("--ranks", type=int, default=2, help="with --only")
    add("--fault", type=Fault.parse, help="KIND:RANK:SITE:VISIT, in place of drawn ones")
    add("--no-shrink", action="store_true", help="report a failure with all its fragments")
    add("--jobs", type=int, default=2, help="how many scripts to check side by side")
    add("--limit", type=float, default=240, help="the seconds after which a job counts as hung")
    add("--cold", action="store_true", help="start each rank as a new process, not by a fork")
    add("--keep", type=Path, help="leave each job's script, log and files in this folder")
    options = parser.parse_args()
    if unknown := set(options.front) - set(FRONTS):
        parser.error(f"no such front end: {', '.join(unknown)}")
    for front in options.front:
        if unknown := set(options.only or ()) - set(parts_of(front)[1]):
            parser.error(f"{front} has no such fragment: {', '.join(unknown)}")
    return options


def _check(runner: Runner, options: argparse.Namespace, seed: int, front: str) -> Counter[str]:
    checker, script = Checker(runner), Script.draw(seed, front, options.without)
    if options.only is not None:
        script = Script(front, options.ranks, tuple(sorted(options.only)))
    failures = checker.seed(seed, script, options.faults, options.without)
    if options.fault:
        failures = filter(None, [checker.disturbed(script, options.fault)])
    checker.counts["failures"] = 0
    for it in failures:
        checker.counts["failures"] += 1
        sys.stdout.write(f"seed {seed}, {it if options.no_shrink else checker.shrink(it)}\n")
        sys.stdout.flush()
    return checker.counts


def main() -> int:
    options, total = _parse(), Counter[str]()
    if options.keep:
        options.keep.mkdir(parents=True, exist_ok=True)
    seeds = options.seeds[:1] if options.fault else options.seeds
    cases = [(seed, front) for seed in seeds for front in options.front]
    with (
        rank_command(options.front, options.cold) as command,
        ThreadPoolExecutor(options.jobs) as pool,
    ):
        runner = Runner(command, options.limit, options.keep)
        for counts in pool.map(lambda it: _check(runner, options, *it), cases):
            total.update(counts)
    print(", ".join(f"{name}: {count}" for name, count in total.items()))
    return int(total["failures"] > 0)


sys.exit(main())
