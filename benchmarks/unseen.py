"""Runs scenarios drawn from seeds, and reports the mean wait and the worst steps.

    python benchmarks/unseen.py 100 160           # simulated: about 10 core-minutes
    python benchmarks/unseen.py 100 120 --lab     # on real processes, one at a time

A step in which a whole host falls to a fraction of its speed is reported apart, against the blind
floor: the physical floor knows in advance which host that will be. Needs Python 3.11.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from statistics import mean

import tomllib


@dataclass
class Step:
    wait: float
    floor: float
    blind_floor: float
    host_falls: bool
    has_slow_path: bool


def output(*command: object) -> str:
    return subprocess.check_output([str(it) for it in command], text=True)


def measure(args: argparse.Namespace, path: str) -> list[tuple[float, float, float]]:
    """Each step's wait, floor and blind floor. A run that breaks a promise raises."""
    if args.lab:
        steps = json.loads(output(args.executable, "lab", path, "--json"))["steps"]
        return [(it["wait_s"], it["floor_s"], it["blind_floor_s"]) for it in steps]
    lines = [line.split() for line in output(args.executable, "sim", path).splitlines()]
    rows = [
        [float(cell) for cell in line] for line in lines if len(line) == 10 and line[0].isdigit()
    ]
    return [(wait, floor, wait / blind) for _, _, wait, floor, _, _, blind, *_ in rows]


def run(args: argparse.Namespace, seed: int) -> tuple[dict, list[Step]]:
    text = output(args.drawn_by or args.executable, "lab", "--random", seed, "--print")
    scenario = tomllib.loads(text)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(text, file=file, flush=True)
        figures = measure(args, file.name)
    whole_host = ["slow_host"] + ["slow_rail"] * (scenario["rails"] == 1)
    falls = {it["step"] for it in scenario["events"] if it["kind"] in whole_host}
    paths = [it for it in scenario["events"] if it["kind"] == "slow_pair"]
    slow = {it["step"] + later for it in paths for later in range(it["for_steps"])}
    # As in the lab, the first step isn't timed.
    return scenario, [Step(*it, at in falls, at in slow) for at, it in enumerate(figures) if at]


def ratio(steps: list[Step]) -> float:
    return sum(it.wait for it in steps) / sum(it.floor for it in steps)


def spread(name: str, ratios: list[float]) -> None:
    if ratios := sorted(ratios):
        print(f"{name}: {len(ratios)} steps, mean {mean(ratios):.3f},", end=" ")
        print(f"99th percentile {ratios[int(0.99 * len(ratios))]:.2f}, worst {ratios[-1]:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int)
    parser.add_argument("--lab", action="store_true")
    parser.add_argument("--executable", default="driftsum")
    parser.add_argument(
        "--drawn-by", help="another executable, to compare two on the same scenarios"
    )
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()

    seeds, means, every = range(args.first, args.end), [], []
    with ThreadPoolExecutor(1 if args.lab else args.jobs) as pool:
        for seed, (scenario, steps) in zip(
            seeds, pool.map(lambda it: run(args, it), seeds), strict=True
        ):
            means.append(ratio(steps))
            every += steps
            worst = max(range(len(steps)), key=lambda at: ratio([steps[at]]))
            shape = ", ".join(
                f"{key} {scenario.get(key)}" for key in ["hosts", "rails", "replicas", "buckets"]
            )
            print(
                f"{seed}: {means[-1]:.3f}, step {worst + 1} {ratio([steps[worst]]):.2f}; {shape}",
                flush=True,
            )
    print(f"mean of {len(means)} scenarios {mean(means):.3f}, worst {max(means):.3f}")
    steady = [it for it in every if not it.host_falls]
    spread("no host falls", [ratio([it]) for it in steady])
    spread("of those, with a slow path", [ratio([it]) for it in steady if it.has_slow_path])
    spread("of those, without", [ratio([it]) for it in steady if not it.has_slow_path])
    spread(
        "a host falls, over the blind floor",
        [it.wait / it.blind_floor for it in every if it.host_falls],
    )


if __name__ == "__main__":
    main()
