"""Each step's wait beside its physical floor, from the lines of `driftsum bench --steps`.

python benchmarks/waits.py --mbit 200 host0.log host1.log ...

Give one file a host. The wait runs from the last member's call to the slowest member's return, so
it is only as good as the agreement of the hosts' clocks. Exits with 1 if any answer was wrong.
"""

import argparse
import json
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Step:
    """What all ranks said about one step."""

    arrivals: dict[int, float] = field(default_factory=dict)  # Of each host's last member.
    returned: float = 0.0
    answers: int = 0
    wrong: int = 0
    errors: int = 0
    missing: set[tuple[int, ...]] = field(default_factory=set)


def read(logs: list[Path]) -> dict[int, Step]:
    """Gathers the hosts' lines by step. Anything that isn't a step's line is skipped."""
    steps: dict[int, Step] = defaultdict(Step)
    for host, log in enumerate(logs):
        for text in log.read_text().splitlines():
            try:
                line = json.loads(text[text.index("{") :])
            except ValueError:
                continue
            step = steps[line["step"]]
            if "error" in line:
                step.errors += 1
                continue
            step.answers += 1
            step.wrong += line["wrong"] > 0
            step.missing.add(tuple(line["missing"]))
            if line["included"]:
                step.arrivals[host] = max(step.arrivals.get(host, 0.0), line["called"])
                step.returned = max(step.returned, line["returned"])
    return dict(sorted(steps.items()))


def earliest_end(arrivals: dict[int, float], rates: list[float]) -> float:
    """When a step could be complete at best, with each host's rate in buffers a second."""
    times = sorted(arrivals.values(), reverse=True)
    # Each host sends a buffer after its own arrival, and receives one after the last other's.
    alone = max(times[0] + 1 / rates[host] for host, at in arrivals.items() if at < times[0])
    # Once `late` hosts remain to arrive, H + late - 2 buffers must still cross the NICs.
    total = sum(rates[host] for host in arrivals)
    together = (at + (len(times) + late - 2) / total for late, at in enumerate(times, 1))
    return max(alone, times[0] + 1 / rates[max(arrivals, key=arrivals.__getitem__)], *together)


def main() -> int:
    """Prints a line a step, and a summary that leaves out the first step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--mbit", type=float, required=True, help="a host's rate, each way")
    parser.add_argument("--bytes", type=int, default=32 << 20)
    parser.add_argument("--slow", type=Path, help="the log of a host that had a tenth of the rate")
    args = parser.parse_args()
    rates = [args.mbit * (1e5 if log == args.slow else 1e6) / 8 / args.bytes for log in args.logs]

    steps, waits, floors = read(args.logs), [], []
    print("step  wait_s floor_s  ratio answers missing  wrong errors")
    for number, step in steps.items():
        if len(set(step.arrivals.values())) < 2:
            print(f"{number:4} has {step.answers} answers and {step.errors} errors")
            continue
        last = max(step.arrivals.values())
        wait, floor = step.returned - last, earliest_end(step.arrivals, rates) - last
        missing = "/".join(str(len(ranks)) for ranks in step.missing)
        print(
            f"{number:4} {wait:7.2f} {floor:7.2f} {wait / floor:6.2f} {step.answers:7}"
            f" {missing:>7} {step.wrong:6} {step.errors:6}"
        )
        if number > 0:
            waits.append(wait)
            floors.append(floor)

    wrong = sum(step.wrong for step in steps.values())
    disputed = sum(len(step.missing) > 1 for step in steps.values())
    if waits:
        wait, floor = statistics.mean(waits), statistics.mean(floors)
        worst = max(wait / floor for wait, floor in zip(waits, floors, strict=True))
        print(f"wait {wait:.3f} s, floor {floor:.3f} s, {wait / floor:.3f}, worst step {worst:.2f}")
    answers = sum(step.answers for step in steps.values())
    print(f"{answers} answers, {wrong} wrong; {disputed} steps whose members were disputed")
    return int(wrong + disputed > 0 or not waits)


if __name__ == "__main__":
    sys.exit(main())
