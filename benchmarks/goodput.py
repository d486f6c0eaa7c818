"""How much training faults and late ranks cost a job whose steps take 6 s.

    python benchmarks/goodput.py [CASE...] [--driftsum OLD/.venv/bin/driftsum]...

The cases are in scenarios/goodput, and all of them take 25 minutes. Goodput is the replicas'
committed iterations, each worth a healthy step's time, over the replicas' time. With several
`--driftsum`, each case runs on each in turn. It exits with 1 if a promise is broken.
"""

import argparse
import itertools
import json
import subprocess
import sys
from pathlib import Path

CASES = Path(__file__).parents[1] / "scenarios" / "goodput"
HEALTHY_STEP_S = 5.97


def measure(driftsum: str, case: str) -> bool:
    command = [driftsum, "lab", str(CASES / f"{case}.toml"), "--json"]
    run = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    pairs = list(itertools.pairwise(run["steps"]))
    gaps = [after["completed"] - before["completed"] for before, after in pairs]
    absent = sum(len(after["missing"]) / run["ranks"] for _, after in pairs) * HEALTHY_STEP_S
    stalled = sum(gaps) - len(gaps) * HEALTHY_STEP_S
    # Who was left out, or has not come back by the end, is what is measured here.
    broken = [it for it in run["violations"] if it["rule"] != "expected"]
    print(
        f"{case:15} goodput {1 - (stalled + absent) / sum(gaps):.2f} over {sum(gaps):3.0f} s: all "
        f"stood still for {stalled:5.1f} s, and absent replicas cost {absent:4.1f} s. {driftsum}",
        *broken,
        flush=True,
    )
    return not broken


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="default: all")
    parser.add_argument("--driftsum", action="append", help="default: beside the interpreter")
    options = parser.parse_args()
    cases = options.cases or sorted(path.stem for path in CASES.glob("*.toml"))
    builds = options.driftsum or [str(Path(sys.executable).with_name("driftsum"))]
    outcomes = [measure(build, case) for case in cases for build in builds]
    return all(outcomes)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
