"""Each step's wait beside its physical floor, from the lines of `driftsum bench --steps`.

python benchmarks/waits.py --mbit 200 host0.log host1.log ...

Give one file a host. The wait runs from the last member's call to the slowest member's return, so
it is only as good as the agreement of the hosts' clocks. The floor is the lab's, for one
group or many. Exits with 1 if any answer was wrong.
"""

import argparse
import json
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from pathlib import Path

Arrivals = dict[int, float]  # For each of a group's hosts, the call of its last member.


@dataclass
class Step:
    """What all ranks said about one step."""

    arrivals: dict[int, Arrivals] = field(default_factory=lambda: defaultdict(dict))  # By group.
    missing: dict[int, set[tuple[int, ...]]] = field(default_factory=lambda: defaultdict(set))
    size: int | None = None
    returned: float = 0.0
    answers: int = 0
    wrong: int = 0
    errors: int = 0


@dataclass
class Network:
    """Hosts of one rate, in bytes a second each way, of which some are slow for a while."""

    rate: float
    slow_rate: float
    slow: list[tuple[int, float, float]]  # A host, from when, and until when.

    def finish(self, hosts: Collection[int], now: float, size: float) -> float:
        """When these hosts together have moved `size` bytes, if they start `now`."""
        intervals = [interval for interval in self.slow if interval[0] in hosts]
        changes = sorted({at for _, *ends in intervals for at in ends if at > now})
        for until in [*changes, math.inf]:
            slow = len({host for host, start, end in intervals if start <= now < end})
            rate = slow * self.slow_rate + (len(hosts) - slow) * self.rate
            if now + size / rate <= until:
                break
            size, now = size - rate * (until - now), until
        return now + size / rate


def read(logs: list[Path]) -> dict[int, Step]:
    """Gathers the hosts' lines by step. Anything that isn't a step's line is skipped."""
    steps: dict[int, Step] = defaultdict(Step)
    for host, log in enumerate(logs):
        for text in log.read_text().splitlines():
            try:
                line = json.loads(text[text.index("{") :])
            except ValueError:
                continue
            step, group = steps[line["step"]], line.get("group", 0)
            if "error" in line:
                step.errors += 1
                continue
            step.size = line.get("bytes")
            step.answers += 1
            step.wrong += line["wrong"] > 0
            step.missing[group].add(tuple(line["missing"]))
            if line["included"]:
                arrivals = step.arrivals[group]
                arrivals[host] = max(arrivals.get(host, 0.0), line["called"])
                step.returned = max(step.returned, line["returned"])
    return dict(sorted(steps.items()))


def bounds(groups: list[Arrivals], size: int, network: Network) -> Iterator[float]:
    """Moments before which a step can't be complete."""
    # In each group, a host sends a buffer after its arrival, and gets one after the last other's.
    starts = defaultdict(list)
    for group in groups:
        for host, at in group.items():
            starts[host, "out"].append(at)
            starts[host, "in"].append(max(at for other, at in group.items() if other != host))
    for (host, _), times in starts.items():
        for buffers, at in enumerate(sorted(times, reverse=True), 1):
            yield network.finish({host}, at, buffers * size)

    # While `late` of a group's H hosts are yet to arrive, H + late - 2 buffers must still cross.
    for hosts in {*map(frozenset, groups), frozenset().union(*groups)}:
        within = [group for group in groups if hosts >= group.keys()]
        calls = [(at, index) for index, group in enumerate(within) for at in group.values()]
        buffers, seen = 0, set()
        for at, index in sorted(calls, reverse=True):
            buffers += 1 if index in seen else len(within[index]) - 1
            seen.add(index)
            yield network.finish(hosts, at, buffers * size)


def main() -> int:
    """Prints a line a step, and a summary that leaves out the first step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--mbit", type=float, required=True, help="a host's rate, each way")
    parser.add_argument("--bytes", type=int, default=32 << 20, help="if the lines don't say")
    parser.add_argument(
        "--slow",
        action="append",
        default=[],
        metavar="LOG[,FROM,UNTIL]",
        help="a host that was slow: throughout, or between two Unix times. May be repeated",
    )
    parser.add_argument("--factor", type=float, default=0.1, help="a slow host's part of the rate")
    args = parser.parse_args()
    network = Network(args.mbit * 1e6 / 8, args.mbit * 1e6 / 8 * args.factor, [])
    for log, *times in (slow.split(",") for slow in args.slow):
        start, end = map(float, times or [0, math.inf])
        network.slow.append((args.logs.index(Path(log)), start, end))

    steps, waits, floors = read(args.logs), [], []
    print("step  wait_s floor_s  ratio answers missing  wrong errors")
    for number, step in steps.items():
        groups = [group for group in step.arrivals.values() if len(group) > 1]
        if not groups:
            print(f"{number:4} has {step.answers} answers and {step.errors} errors")
            continue
        last = max(max(group.values()) for group in groups)
        wait = step.returned - last
        floor = max(bounds(groups, step.size or args.bytes, network)) - last
        missing = sum(max(map(len, versions)) for versions in step.missing.values())
        print(
            f"{number:4} {wait:7.2f} {floor:7.2f} {wait / floor:6.2f} {step.answers:7}"
            f" {missing:>7} {step.wrong:6} {step.errors:6}"
        )
        if number > 0:
            waits.append(wait)
            floors.append(floor)

    wrong = sum(step.wrong for step in steps.values())
    disputed = sum(any(len(it) > 1 for it in step.missing.values()) for step in steps.values())
    if waits:
        wait, floor = statistics.mean(waits), statistics.mean(floors)
        worst = max(wait / floor for wait, floor in zip(waits, floors, strict=True))
        print(f"wait {wait:.3f} s, floor {floor:.3f} s, {wait / floor:.3f}, worst step {worst:.2f}")
    answers = sum(step.answers for step in steps.values())
    print(f"{answers} answers, {wrong} wrong; {disputed} steps whose members were disputed")
    return int(wrong + disputed > 0 or not waits)


if __name__ == "__main__":
    sys.exit(main())
