"""What a killed rank costs a job that waits for it, and where that time goes.

    python benchmarks/restart.py [--width 16] [--kills 3] [--every 20]

Two ranks train under `Replica`, and one kills itself now and then. The cost is the survivor's time
from the commit before a kill to the one after it, less a usual iteration. The other columns are
the replacement's times since the kill. A width of 9,000 gives 1 GB of state.
"""

import argparse
import itertools
import os
import signal
import statistics
import subprocess
import sys
import time

import torch

import driftsum.torch

STAGES = ["imported", "built", "joined", "replica", "body", "commit"]


def note(stage: str) -> None:
    os.write(1, f"@ {stage} {time.monotonic()}\n".encode())


def train(options: argparse.Namespace) -> None:
    note("imported")
    model = torch.nn.Linear(options.width, options.width)
    optimizer = torch.optim.AdamW(model.parameters())
    note("built")
    driftsum.torch.init_process_group(replica_size=1)
    note("joined")
    replica = driftsum.torch.Replica(model, optimizer, on_commit=lambda _: note("commit"))
    note("replica")
    fatal = (int(os.environ["DRIFTSUM_RESTARTS"]) + 1) * options.every * 10

    def body(number: int) -> None:
        note("body")
        if os.environ["RANK"] == "1" and number == fatal <= options.kills * options.every * 10:
            note("killed")
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.1)
        model(torch.ones(options.width)).sum().backward()

    replica.run(options.kills * options.every * 10 + 5, body)


def measure() -> None:
    command = ["driftsum", "run", "-n", "2", "--restart", "--", sys.executable, *sys.argv]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    notes = [it.split() for it in output.splitlines() if " @ " in it]

    def times(rank: int, stage: str) -> list[float]:
        return [float(it[3]) for it in notes if (it[0], it[2]) == (f"[{rank}]", stage)]

    gaps = list(itertools.pairwise(times(0, "commit")))
    usual = statistics.median(end - start for start, end in gaps)
    print(*(f"{it:>9}" for it in ["cost", *STAGES]))
    for kill in times(1, "killed"):
        stages = [min(it for it in times(1, stage) if it > kill) - kill for stage in STAGES]
        cost = max(end - start for start, end in gaps if kill < end and start < kill + stages[-2])
        print(*(f"{it:9.2f}" for it in [cost - usual, *stages]))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--width", type=int, default=16)
parser.add_argument("--kills", type=int, default=3)
parser.add_argument("--every", type=int, default=20, help="seconds between kills, at least")
options = parser.parse_args()
train(options) if "RANK" in os.environ else measure()
