"""Runs terrain.py in three racks, and requires that slices changed owners and top rows.

    python -m testing.checks.trials.duties FOLDER SEED

The verifier of the families then says whether any bit has changed. Only the agents' logs show
that a duty has moved, so this depends on two of their messages.
"""

from __future__ import annotations

import argparse
import os
import subprocess
import sys
from pathlib import Path

MOVES = {"owners": "shedding", "top rows": "passing slices to another top row"}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m testing.checks.trials.duties", description=__doc__
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int, help="from 0 to 99")
    parser.add_argument("--seconds", default="30")
    options = parser.parse_args()
    folder, seed = options.folder / f"duties-{options.seed}", str(1000 + options.seed)
    command = [sys.executable, "-m", "testing.checks.trials.terrain", folder, seed, "--rack-size=4"]
    env = os.environ | {"DRIFTSUM_LOG": "warn,driftsum_protocol::collective::transfer=trace"}
    run = subprocess.run([*command, "--hosts=12", "--seconds", options.seconds], env=env)
    log = (folder / f"terrain-{seed}" / "output.txt").read_text(errors="replace")
    counts = {duty: log.count(message) for duty, message in MOVES.items()}
    print(f"moves: {counts}")
    return bool(run.returncode or not all(counts.values()))


if __name__ == "__main__":
    sys.exit(main())
