"""Runs lab scenarios one after another, and prints a line of figures for each.

    python benchmarks/table.py healthy moving slow-host:10      # NAME, or NAME:STEPS
    python benchmarks/table.py --library gloo healthy
    python benchmarks/table.py $(seq 1 30)                      # a number is a random scenario

It uses the `driftsum` beside the interpreter, and the scenarios under the current directory.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path


def measure(entry: str, library: str, python: str) -> str:
    name, _, steps = entry.partition(":")
    command = [str(Path(sys.executable).with_name("driftsum")), "lab", "--json"]
    command += ["--random", name] if name.isdigit() else [f"scenarios/{name}.toml"]
    command += ["--library", library, "--python", python, *(["--steps", steps] if steps else [])]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if not run.stdout:
        return f"did not run: {run.stderr.strip()[-200:]}"
    figures = json.loads(run.stdout)
    if not figures["passed"]:
        return f"FAILED: {figures['violations'][0]}"
    wait, ratio = figures["wait_ms"], figures["step_ratio"]
    line = f"{figures['ratio']:.3f} {ratio['worst']:.2f} {wait['mean']:.4g}"
    line += f" {figures['wire_over_ideal']:.3f} {figures['digest'][:4]}"
    for key in ("reaction_ms", "recovery_ms"):
        line += f" {figures[key]['median']:.0f}/{figures[key]['worst']:.0f}" if figures[key] else ""
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", default="driftsum")
    parser.add_argument(
        "--python", default=sys.executable, help="runs the ranks, with its driftsum"
    )
    parser.add_argument("scenarios", nargs="+")
    args = parser.parse_args()
    print(f"{args.library}: ratio, worst step, ms, bytes/ideal, digest, reaction, recovery")
    for entry in args.scenarios:
        print(entry, measure(entry, args.library, args.python), flush=True)


if __name__ == "__main__":
    main()
