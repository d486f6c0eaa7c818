"""Simulates every row of scenarios/gate.txt, and fails if one has become slower.

    ./x gate                      # all rows: about an hour of one core
    ./x gate slow-path shards     # the rows that begin with these words
    ./x gate --record             # after a change that was meant to move them

Each row runs twice: with agents that take no time, and with agents that share the lab's 32 cores.
In scenarios/simulated, which no lab can hold, each host has 32 cores of its own.
Simulated time is deterministic, so a figure moves only when the code does.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

TABLE = Path("scenarios/gate.txt")
ROW = re.compile(r"^ *([\d.]+) +([\d.]+) +(\d+)  (.+)$", re.MULTILINE)
SUMMARY = re.compile(r"([\d.]+) x the floor, worst step ([\d.]+), bytes ([\d.]+)")
# In floors, for each whole floor that a row takes.
MOST_LOSS = 0.01
LAB_CORES = 32
# The rows of 1,000 ranks take most of the time, so a machine with fewer cores leaves them out.
CORES_FOR_THOUSAND = 8


def simulate(executable: str, arguments: str, charged: bool, seed: int) -> list[float]:
    """The mean wait and the worst step's, in floors, and the bytes over the ideal."""
    name, *options = arguments.split()
    path = Path(f"scenarios/{name}.toml")
    if charged and name.startswith("simulated/"):
        options.append(f"--cores={LAB_CORES}")
    elif charged:
        hosts = int(re.findall(r"^hosts = (\d+)", path.read_text(), re.MULTILINE)[0])
        options += [f"--cores={max(LAB_CORES // hosts, 1)}", f"--machine-cores={LAB_CORES}"]
    command = [executable, "sim", str(path), f"--seed={seed}", *options]
    return [float(it) for it in SUMMARY.findall(subprocess.check_output(command, text=True))[0]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*")
    parser.add_argument("--record", action="store_true", help="write the figures to the table")
    parser.add_argument("--executable", default="driftsum")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()
    table = TABLE.read_text()
    rows = [it for it in ROW.finditer(table) if not args.rows or it[4].split()[0] in args.rows]
    if not args.rows and args.jobs < CORES_FOR_THOUSAND:
        rows = [it for it in rows if not it[4].startswith("thousand")]

    lost = []
    print(f"{'':44}{'free: mean (recorded), worst step, bytes':44}charged")
    with ThreadPoolExecutor(args.jobs) as pool:

        def start(row: re.Match[str], charged: bool) -> list:
            seeds = range(1, int(row[3]) + 1)
            return [pool.submit(simulate, args.executable, row[4], charged, it) for it in seeds]

        for row, *kinds in [(row, start(row, False), start(row, True)) for row in rows]:
            line, means = f"{row[4]:44}", []
            for recorded, runs in zip(map(float, row.group(1, 2)), kinds, strict=True):
                waits, worsts, traffic = zip(*(run.result() for run in runs), strict=True)
                means.append(round(mean(waits), 3))
                has_lost = means[-1] > round(recorded + MOST_LOSS * int(recorded), 3)
                lost += [row[4]] * has_lost
                cell = f"{means[-1]:.3f} ({recorded:.3f}) {max(worsts):6.2f} {mean(traffic):6.2f}"
                line += f"{cell + '  LOST' * has_lost:44}"
            print(line.rstrip(), flush=True)
            table = table.replace(
                f"{row[0]}\n", f"{means[0]:6.3f} {means[1]:7.3f} {row[3]:>5}  {row[4]}\n"
            )
    if args.record:
        TABLE.write_text(table)
    elif lost:
        sys.exit(f"Slower by more than {MOST_LOSS} floors: {', '.join(dict.fromkeys(lost))}")


if __name__ == "__main__":
    main()
