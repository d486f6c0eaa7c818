"""How start-up and an agent's footprint grow with the job, on real processes in the lab.

    python benchmarks/scale.py --driftsum target/release/driftsum 64x1 256x1 1000x1 125x8

Each job has native ranks (`driftsum bench`), so that no interpreter's imports are timed. It starts
and makes one tiny step. Prints a line of CSV for each job.
"""

from __future__ import annotations

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

# Longer than the 10 s after which lanes that only start-up needed are closed.
SETTLE_S = 25
IDLE_S = 10
# A rank notes when its process began.
RANK = 'echo "{\\"started\\": $EPOCHREALTIME}"; exec "$@"'


def descendants(pid: int) -> Iterator[Path]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            yield Path("/proc", child)
            yield from descendants(int(child))


def subcommand(process: Path) -> bytes:
    return (process / "cmdline").read_bytes().partition(b"\0")[2].partition(b"\0")[0]


def processor_s(process: Path) -> float:
    tasks = process.glob("task/*/schedstat")
    return sum(int(task.read_text().split()[0]) for task in tasks) / 1e9


def sockets(process: Path) -> int:
    return sum(os.readlink(file).startswith("socket:") for file in (process / "fd").iterdir())


def status(process: Path, field: str) -> int:
    lines = (process / "status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def launch(args: argparse.Namespace, scenario: str, *bench: str) -> subprocess.Popen[str]:
    rank = ["bash", "-c", RANK, "rank", args.driftsum, "bench", "--bytes", "4KiB", *bench]
    command = [args.driftsum, "lab", scenario, "--", *rank]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def records(lab: subprocess.Popen[str]) -> Iterator[dict[str, float]]:
    """What the ranks print, without the lab's prefix."""
    assert lab.stdout
    texts = (line.partition(" ")[2] for line in lab.stdout)
    return (json.loads(text) for text in texts if text.startswith("{"))


def finish(lab: subprocess.Popen[str]) -> list[dict[str, float]]:
    lines = list(records(lab))
    if lab.wait() != 0:
        sys.exit("the job failed")
    return lines


def start_up(args: argparse.Namespace, scenario: str) -> dict[str, float]:
    lines = finish(launch(args, scenario, "--steps", "1", "--compute", "0s"))
    starts = [line["started"] for line in lines if "started" in line]
    called, returned = (max(line.get(key, 0) for line in lines) for key in ("called", "returned"))
    return {
        "launching_s": max(starts) - min(starts),
        "to_first_view_s": called - max(starts),
        "to_first_step_s": returned - max(starts),
    }


def footprint(args: argparse.Namespace, scenario: str, ranks: int) -> dict[str, float]:
    """Looks at the agents while every rank computes before its first step."""
    lab = launch(args, scenario, "--steps", "1", "--compute", f"{SETTLE_S + IDLE_S + 15}s")
    for _ in zip(range(ranks), records(lab), strict=False):
        pass
    time.sleep(SETTLE_S)
    commands = {process: subcommand(process) for process in descendants(lab.pid)}
    agents = [process for process, command in commands.items() if command == b"agent"]
    job = agents + [process for process, command in commands.items() if command == b"bench"]
    before, began = sum(map(processor_s, job)), time.monotonic()
    time.sleep(IDLE_S)
    idle = (sum(map(processor_s, job)) - before) / (time.monotonic() - began)
    counts = list(map(sockets, agents))
    found = {
        "most_sockets": max(counts),
        "mean_sockets": sum(counts) / len(counts),
        "most_threads": max(status(agent, "Threads") for agent in agents),
        "most_idle_mb": max(status(agent, "VmRSS") for agent in agents) / 1e3,
        "idle_percent_of_a_core_a_host": 100 * idle / len(agents),
    }
    finish(lab)
    return found


def measure(args: argparse.Namespace, shape: str) -> dict[str, float]:
    hosts, each = map(int, shape.split("x"))
    seeds = args.seeds or hosts
    job = {"hosts": hosts, "ranks_per_host": each, "rails": args.rails, "seeds": seeds}
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        for key, value in {**job, "rail_mbit": args.rail_mbit, "steps": 1, "bytes": [4096]}.items():
            print(f"{key} = {json.dumps(value)}", file=scenario, flush=True)
        if args.footprint:
            return {**job, **footprint(args, scenario.name, hosts * each)}
        return {**job, **start_up(args, scenario.name)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("shapes", nargs="+", metavar="HOSTSxRANKS")
    parser.add_argument("--driftsum", default="driftsum", help="the native executable")
    parser.add_argument("--rails", type=int, default=1)
    parser.add_argument("--rail-mbit", type=int, default=25)
    parser.add_argument("--seeds", type=int, help="how many hosts are seeds; by default all")
    parser.add_argument("--footprint", action="store_true", help="look at idle agents instead")
    args = parser.parse_args()
    table = csv.writer(sys.stdout, lineterminator="\n")
    for index, shape in enumerate(args.shapes):
        row = measure(args, shape)
        if index == 0:
            table.writerow(row)
        table.writerow(round(value, 3) for value in row.values())
        sys.stdout.flush()


if __name__ == "__main__":
    main()
