"""Simulates every row of scenarios/gate.txt, and fails if one has become slower.

    ./x gate                      # all rows: about an hour of one core
    ./x gate slow-path shards     # the rows that begin with these words
    ./x gate --record             # after a change that was meant to move them

Each row runs twice: with agents that take no time, and with agents that share the lab's 32 cores.
In scenarios/simulated, which no lab can hold, each host has its own 32, at the default costs.
Simulated time is deterministic, so a figure moves only when the code does.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

TABLE = Path("scenarios/gate.txt")
ROW = re.compile(r"^(?P<figures>(?: +[\d.]+){4}) +(?P<seeds>\d+)  (?P<arguments>.+)$", re.MULTILINE)
SUMMARY = re.compile(r"([\d.]+) x the floor, .* bytes ([\d.]+)")
# The floor and the ratio of any step but the first, which isn't timed.
STEP = re.compile(r"^ *[1-9]\d*(?: +[\d.]+){2} +([\d.]+) +([\d.]+)", re.MULTILINE)
# In floors, for each whole floor that a row takes.
MOST_LOSS = 0.01
# As a share of the worst step, which depends on where in the step a fault happens to fall.
MOST_WORST_LOSS = 0.25
# A call with a shorter floor, in milliseconds, waits for round trips and not for bandwidth.
LEAST_FLOOR_MS = 5
LAB_CORES = 32
# What work costs hosts that share a crowded virtual machine, as in `Machines::crowded`.
CROWDED = ["--message-us=10.2", "--cpu-s-a-gb=0.69", "--local-s-a-gb=0.172", "--contention=0.115"]
# The rows of 1,000 ranks take most of the time, so a machine with fewer cores leaves them out.
CORES_FOR_THOUSAND = 8


def simulate(executable: str, arguments: str, charged: bool, seed: int) -> list[float]:
    """The mean wait and the worst step's, in floors, the bytes over the ideal, and the seconds."""
    name, *options = arguments.split()
    path = Path(f"scenarios/{name}.toml")
    if charged and name.startswith("simulated/"):
        options.append(f"--cores={LAB_CORES}")
    elif charged:
        hosts = int(re.findall(r"^hosts = (\d+)", path.read_text(), re.MULTILINE)[0])
        options += [f"--cores={max(LAB_CORES // hosts, 1)}", f"--machine-cores={LAB_CORES}"]
        options += CROWDED
    command = [executable, "sim", str(path), f"--seed={seed}", *options]
    began = time.monotonic()
    output = subprocess.check_output(command, text=True)
    wait, traffic = map(float, SUMMARY.findall(output)[0])
    steps = [float(it) for floor, it in STEP.findall(output) if float(floor) >= LEAST_FLOOR_MS]
    return [wait, max(steps), traffic, time.monotonic() - began]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*")
    parser.add_argument("--record", action="store_true", help="write the figures to the table")
    parser.add_argument("--executable", default="driftsum")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()
    table = TABLE.read_text()
    rows = [
        it for it in ROW.finditer(table) if not args.rows or it["arguments"].split()[0] in args.rows
    ]
    if not args.rows and args.jobs < CORES_FOR_THOUSAND:
        rows = [it for it in rows if not it["arguments"].startswith("thousand")]

    lost = []
    print(f"{'':44}{'free: mean, worst step (recorded), bytes, time':48}charged")
    with ThreadPoolExecutor(args.jobs) as pool:

        def start(row: re.Match[str], charged: bool) -> list:
            seeds = range(1, int(row["seeds"]) + 1)
            return [
                pool.submit(simulate, args.executable, row["arguments"], charged, it)
                for it in seeds
            ]

        for row, *kinds in [(row, start(row, False), start(row, True)) for row in rows]:
            name, figures = row["arguments"], [float(it) for it in row["figures"].split()]
            line, record = f"{name:44}", ""
            for (old_wait, old_worst), runs in zip([figures[:2], figures[2:]], kinds, strict=True):
                results = zip(*(run.result() for run in runs), strict=True)
                wait, worst, traffic, seconds = map(mean, results)
                has_lost = round(wait, 3) > round(old_wait + MOST_LOSS * int(old_wait), 3)
                has_lost |= worst > old_worst * (1 + MOST_WORST_LOSS)
                lost += [name] * has_lost
                cell = f"{wait:.3f} ({old_wait:.3f}) {worst:5.2f} ({old_worst:.2f}) {traffic:5.2f}"
                cell += f" {seconds:3.0f} s"
                line += f"{cell + '  LOST' * has_lost:48}"
                record += f" {wait:6.3f} {worst:5.2f}"
            print(line.rstrip(), flush=True)
            table = table.replace(f"{row[0]}\n", f"{record} {row['seeds']:>5}  {name}\n")
    if args.record:
        TABLE.write_text(table)
    elif lost:
        sys.exit(f"Slower than recorded: {', '.join(dict.fromkeys(lost))}")


if __name__ == "__main__":
    main()
