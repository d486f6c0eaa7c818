"""Runs scenarios drawn from seeds, and reports the mean wait and the worst steps.

    python benchmarks/unseen.py 100 160           # simulated: about 10 core-minutes
    python benchmarks/unseen.py 100 120 --lab     # on real processes, one at a time
    python benchmarks/unseen.py 100 120 --rough --lab --sim -e NEW/bin/driftsum -e OLD/bin/driftsum

With several builds, or both the lab and the simulator, each scenario runs on all of them in turn,
and the differences of over 0.05 floors are listed at the end. The first build draws the scenarios,
and its lab runs every build's ranks, with the `python3` beside that build. So a build that is older
than a scenario's keys can still run it on real processes, though not in its simulator.

A step in which a whole host falls to a fraction of its speed is reported apart, against the blind
floor: the physical floor knows in advance which host that will be. Needs Python 3.11.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import combinations, groupby
from pathlib import Path
from statistics import mean
from typing import NamedTuple

import tomllib

# In floors.
LEAST_DIFFERENCE = 0.05


class Runner(NamedTuple):
    """`lab` or `sim`, and the place of a build among those given."""

    tool: str
    build: int

    def __str__(self) -> str:
        return f"{self.tool} {chr(ord('A') + self.build)}"


@dataclass
class Step:
    repeat: int
    number: int
    wait: float
    floor: float
    blind_floor: float
    host_falls: bool
    has_slow_path: bool


def output(*command: object) -> str:
    return subprocess.check_output([str(it) for it in command], text=True)


def in_lab(builds: list[str], build: int, path: str) -> list[tuple[float, float, float]]:
    """Each step's wait, floor and blind floor. A run that breaks a promise raises."""
    command = [builds[0], "lab", path, "--json"]
    if build:
        command += ["--python", str(Path(shutil.which(builds[build]) or "").with_name("python3"))]
    steps = json.loads(output(*command))["steps"]
    return [(it["wait_s"], it["floor_s"], it["blind_floor_s"]) for it in steps]


def simulated(build: str, path: str, seed: int) -> list[tuple[float, float, float]]:
    """The same, in seconds too. There are no steps if the build can't read the scenario."""
    if subprocess.run([build, "lab", path, "--print"], capture_output=True, check=False).returncode:
        return []
    lines = [line.split() for line in output(build, "sim", path, "--seed", seed).splitlines()]
    rows = [
        [float(cell) for cell in line] for line in lines if len(line) == 10 and line[0].isdigit()
    ]
    return [(it[2] / 1e3, it[3] / 1e3, it[2] / it[6] / 1e3) for it in rows]


def timed_steps(
    scenario: dict, repeat: int, figures: list[tuple[float, float, float]]
) -> list[Step]:
    whole_host = ["slow_host"] + ["slow_rail"] * (scenario["rails"] == 1)
    falls = {it["step"] for it in scenario["events"] if it["kind"] in whole_host}
    paths = [it for it in scenario["events"] if it["kind"] == "slow_pair"]
    slow = {it["step"] + later for it in paths for later in range(it["for_steps"])}
    # As in the lab, the first step isn't timed.
    return [Step(repeat, at, *it, at in falls, at in slow) for at, it in enumerate(figures) if at]


def run(
    args: argparse.Namespace, runners: list[Runner], seed: int
) -> tuple[dict, dict[Runner, list[Step]]]:
    family = "--rough" if args.rough else "--random"
    text = output(args.drawn_by or args.builds[0], "lab", family, seed, "--print")
    scenario = tomllib.loads(text)
    steps: dict[Runner, list[Step]] = {runner: [] for runner in runners}
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(text, file=file, flush=True)
        for repeat in range(args.repeats):
            for runner in runners:
                if runner.tool == "lab":
                    figures = in_lab(args.builds, runner.build, file.name)
                else:
                    figures = simulated(args.builds[runner.build], file.name, seed + repeat)
                steps[runner] += timed_steps(scenario, repeat, figures)
    return scenario, {runner: its for runner, its in steps.items() if its}


def ratio(steps: list[Step]) -> float:
    return sum(it.wait for it in steps) / sum(it.floor for it in steps)


def spread(name: str, ratios: list[float]) -> None:
    if ratios := sorted(ratios):
        print(f"{name}: {len(ratios)} steps, mean {mean(ratios):.3f},", end=" ")
        print(f"99th percentile {ratios[int(0.99 * len(ratios))]:.2f}, worst {ratios[-1]:.2f}")


def summarise(scenarios: list[list[Step]]) -> None:
    means, every = [ratio(it) for it in scenarios], [step for it in scenarios for step in it]
    print(f"mean of {len(means)} scenarios {mean(means):.3f}, worst {max(means):.3f}")
    steady = [it for it in every if not it.host_falls]
    spread("no host falls", [ratio([it]) for it in steady])
    spread("of those, with a slow path", [ratio([it]) for it in steady if it.has_slow_path])
    spread("of those, without", [ratio([it]) for it in steady if not it.has_slow_path])
    spread(
        "a host falls, over the blind floor",
        [it.wait / it.blind_floor for it in every if it.host_falls],
    )


def scatter(steps: list[Step]) -> str:
    """The best and the worst of the repeats. A difference within them may be only the ports'."""
    runs = [ratio(list(its)) for _, its in groupby(steps, key=lambda it: it.repeat)]
    return f"{min(runs):.3f} to {max(runs):.3f}" if runs[1:] else f"{runs[0]:.3f}"


def compare(one: Runner, other: Runner, results: dict[int, dict[Runner, list[Step]]]) -> None:
    both = {seed: it for seed, it in results.items() if one in it and other in it}
    gaps = {seed: ratio(it[one]) - ratio(it[other]) for seed, it in both.items()}
    if gaps:
        large = [
            seed
            for seed in sorted(gaps, key=gaps.__getitem__)
            if abs(gaps[seed]) > LEAST_DIFFERENCE
        ]
        print(f"\n{one} less {other}: {mean(gaps.values()):+.3f} on average;", end=" ")
        print(f"{len(large)} of {len(gaps)} differ by over {LEAST_DIFFERENCE}")
        for seed in large:
            ranges = ", against ".join(scatter(both[seed][it]) for it in (one, other))
            print(f"  {seed}: {gaps[seed]:+.3f}; {ranges}")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int)
    parser.add_argument("--rough", action="store_true", help="draw as `driftsum lab --rough` does")
    parser.add_argument("--lab", action="store_true", help="run on real processes")
    parser.add_argument("--sim", action="store_true", help="simulate, also with --lab")
    parser.add_argument(
        "-e", "--executable", action="append", dest="builds", help="a build; may be repeated"
    )
    parser.add_argument("--drawn-by", help="another executable, to draw the scenarios")
    parser.add_argument("-n", "--repeats", type=int, default=1, help="runs of each, with new ports")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()
    args.builds = args.builds or ["driftsum"]
    if missing := [it for it in args.builds if not shutil.which(it)]:
        sys.exit(f"There is no executable {missing[0]}")
    return args


def main() -> None:
    args = parse()
    tools = ["lab"] * args.lab + ["sim"] * (args.sim or not args.lab)
    runners = [Runner(tool, build) for tool in tools for build in range(len(args.builds))]
    seeds, results = range(args.first, args.end), {}
    with ThreadPoolExecutor(1 if args.lab else args.jobs) as pool:
        runs = pool.map(lambda it: run(args, runners, it), seeds)
        for seed, (scenario, steps) in zip(seeds, runs, strict=True):
            results[seed], cells = steps, []
            for runner, its in steps.items():
                worst = max(its, key=lambda it: ratio([it]))
                cells.append(f"{runner} {ratio(its):.3f}, step {worst.number} {ratio([worst]):.2f}")
            keys = ["hosts", "rails", "replicas", "buckets"]
            cells.append(", ".join(f"{key} {scenario.get(key)}" for key in keys))
            cells += [scenario["about"].partition(". ")[2]] * args.rough
            print(f"{seed}: {'; '.join(cells)}", flush=True)
    for runner in runners:
        if scenarios := [it[runner] for it in results.values() if runner in it]:
            print(f"\n{runner}, {args.builds[runner.build]}")
            summarise(scenarios)
    for one, other in combinations(runners, 2):
        if one.tool == other.tool or one.build == other.build:
            compare(one, other, results)


if __name__ == "__main__":
    main()
