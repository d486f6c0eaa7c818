"""Promises 12 and 17: how long steps may stop, and how long the job may take to be whole again.

Each bound is a sum: the documented waits of the faults that struck, a few of the job's own steps,
and the time for which the record shows that a process lacked a processor. A busy machine lengthens
the last two, so it fails no run. A needless wait lengthens neither, since waiting ranks are idle.
"""

from __future__ import annotations

import itertools
import statistics
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from testing.checks.faults.job import PATIENCE
from testing.checks.verify.drops import SlowNic, first_results, replica_of, replica_size
from testing.checks.verify.losses import GIVING_UP, Record

# The job is told of these at once. It notices all others only as silence.
AT_ONCE = {"kill_ranks", "kill_host", "kill_agent", "close", "abort"}
# These make steps slower for as long as they last, and no bound is promised meanwhile.
SLOWING = {"slow", "loss", "resets", "slow_host", "slow_path", "flapping"}
# After these, TCP may still be backing off when the network is whole again.
LOSSY = {"split", "one_way", "partial", "dead_rail"} | SLOWING

# From the requirements: "about 1 s". An admission also waits this long for a commit.
VIEW_CHANGE_SECONDS = 1
# From safety.md: silence takes `patience`, give or take two of its eight rounds.
SILENCE_SECONDS = PATIENCE * 10 / 8
HEALING_FACTOR, PROBATION_COMMITS = 4, 3
# A lane that makes no headway breaks within 2 s, and a dial that is under way fails as soon.
LANE_SECONDS = DIAL_SECONDS = 2
# From settings.md: the first time for which a host that keeps being slow stays out.
PENALTY_SECONDS = 10
# The step that was cut short, the transfer of the state, the step that is made again, and one
# for a step of more than the usual size.
STEPS = 4


class Wait(NamedTuple):
    promise: int
    what: str
    seconds: float
    bound: float


class Timing:
    """Looks at each episode, from one time that the job was whole to the next."""

    def __init__(self, record: Record, job: dict, warnings: Sequence[SlowNic] = ()):
        self.record, self.job, self.warnings = record, job, warnings
        self.log = record.get("faults", [])
        self.wholes = [event for event in self.log if event["event"] == "whole"]
        self.steps = first_results(record)
        gaps = [b["at"] - a["at"] for a, b in itertools.pairwise(self.steps)]
        # The upper quartile, which the gaps that faults make are too few to move.
        self.usual_step = statistics.quantiles(gaps)[-1] if len(gaps) > 1 else sum(gaps)
        self.events = [event for events in record.values() for event in events]
        # Iterations differ a thousandfold in their number of calls, so each call is progress.
        self.progress = sorted(e["at"] for e in self.events if is_progress(e))
        first_calls = (next((e for e in es if e["event"] == "call"), {}) for es in record.values())
        comebacks = (event for event in self.events if event["event"] in ("saved", "joined"))
        self.returns = [e["at"] for e in itertools.chain(first_calls, comebacks) if e]

    def overdue(self) -> Iterator[tuple[int, str]]:
        for promise, what, seconds, bound in self.waits():
            if seconds > bound:
                yield promise, f"{what} took {seconds:.1f} s, where {bound:.1f} s is explained"

    def waits(self) -> Iterator[Wait]:
        for begin, end, faults in self.episodes():
            name = f"{[(fault['kind'], fault['hosts']) for fault in faults]} at {begin:.1f}"
            repaired = end["at"] - end["seconds"]
            bound = self.comeback(begin, repaired, end["at"], faults)
            yield Wait(12, f"becoming whole after {name}", end["seconds"], bound)
            times = [begin, *(at for at in self.progress if begin < at < end["at"])]
            for since, until in itertools.pairwise(times):
                if until - since > VIEW_CHANGE_SECONDS and self.can_go_on(begin, until):
                    bound = self.gap(since, until, self.faults(begin, until))
                    yield Wait(17, f"a gap between steps during {name}", until - since, bound)

    def remarks(self) -> Iterator[str]:
        """What fails no run: near misses, and promise 28, which depends on a host's traffic."""
        for promise, what, seconds, bound in self.waits():
            if 0.6 * bound < seconds <= bound:
                yield f"promise {promise}: {what} took {seconds:.1f} s, of {bound:.1f} allowed"
        for begin, end, faults in self.episodes():
            steps = [step for step in self.steps if begin < step["at"] < end["at"]]
            lacking = {rank for step in steps for rank in step["missing"]}
            if any(e["kind"] == "slow_host" and set(e["ranks"]) - lacking for e in faults):
                yield f"promise 28: a slow host was kept after {begin:.1f}, despite max_slowdown"

    def episodes(self) -> Iterator[tuple[float, dict, list[dict]]]:
        for before, after in itertools.pairwise(self.wholes):
            yield before["at"], after, self.faults(before["at"], after["at"])

    def faults(self, since: float, until: float) -> list[dict]:
        return [e for e in self.log if e["event"] == "fault" and since < e["at"] < until]

    def quitters(self, since: float, until: float) -> set[int]:
        return {
            int(name.split("-")[1])
            for name, events in self.record.items()
            if any(e["event"] in GIVING_UP and since - PATIENCE < e["at"] < until for e in events)
        }

    def can_go_on(self, begin: float, end: float) -> bool:
        """Whether steps were due even if all faults of this time were in force at once."""
        faults = self.faults(begin, end)
        ranks = {rank for fault in faults for rank in fault["ranks"]} | self.quitters(begin, end)
        out = {mate for rank in ranks for mate in replica_of(rank, self.record)}
        hosts = {host for fault in faults for host in fault["hosts"]}
        # A dead path is gone round, but together with another fault it can cut any host off.
        has_detour = len(faults) <= 1 or all(fault["ranks"] for fault in faults)
        return (
            len(out) <= self.job["max_missing"]
            and 2 * len(hosts) < len(self.job["layout"])
            and has_detour
            and not any(fault["kind"] in SLOWING for fault in faults)
        )

    def gap(self, since: float, until: float, faults: list[dict]) -> float:
        """Each fault may strike just as the job has got over the one before."""
        silent = [fault for fault in faults if fault["kind"] not in AT_ONCE]
        seconds = VIEW_CHANGE_SECONDS * max(1, len(faults))
        seconds += sum(SILENCE_SECONDS + LANE_SECONDS * (it["kind"] in LOSSY) for it in silent)
        last_step = max((step["at"] for step in self.steps if step["at"] <= since), default=0)
        if any(last_step < at < until for at in self.returns):
            seconds += sum(map(self.newcomers_limit, range(max(1, len(silent)))))
        return seconds + self.work(since, until)

    def newcomers_limit(self, failures: int) -> float:
        """How long a rank that has come back may hold up its first step."""
        if not replica_size(self.record):
            return PATIENCE
        timeout = max(event["timeout"] for event in self.events if event["event"] == "start")
        return min(HEALING_FACTOR * PATIENCE * 2**failures, timeout / 2)

    def comeback(self, begin: float, repaired: float, end: float, faults: list[dict]) -> float:
        # One view change may still have to drop a rank. Another admits it, and it makes a step.
        seconds = 2 * VIEW_CHANGE_SECONDS + PATIENCE
        kinds = {fault["kind"] for fault in faults}
        if kinds - AT_ONCE:
            # Silence is counted while lanes reconnect, so only the longer of the two matters.
            seconds += max(SILENCE_SECONDS, LANE_SECONDS + DIAL_SECONDS if kinds & LOSSY else 0)
        if any(int(name.split("-")[2]) / 1e9 > begin for name in self.record if name != "faults"):
            # A new process has to do what the first ones did, such as importing PyTorch.
            seconds += self.wholes[0]["seconds"]
        held_back = self.back_off(repaired, end) + self.penalty(repaired)
        return seconds + held_back + self.work(repaired, end)

    def back_off(self, repaired: float, end: float) -> float:
        """A rank that is dropped again within three commits waits 1, 2, 4 ... s each time."""
        drops = 1
        for rank in range(sum(map(len, self.job["layout"]))) if replica_size(self.record) else []:
            own = [e for name, es in self.record.items() if f"rank-{rank}-" in name for e in es]
            # After the repair, only the rank's own failure is a reason to drop it.
            turns = [e for e in own if e["at"] < (end if e["event"] == "gave up" else repaired)]
            turns += [fault for fault in self.faults(0, repaired) if rank in fault["ranks"]]
            drops = max(drops, drops_in_a_row(sorted(turns, key=lambda event: event["at"])))
        return 2 ** (drops - 1) - 1

    def penalty(self, repaired: float) -> float:
        """Penalties double, so one is at most 10 s longer than all earlier ones together."""
        first = min((it.since for it in self.warnings), default=repaired)
        is_due = self.job.get("max_slowdown", "off") != "off" and first < repaired
        return PENALTY_SECONDS + repaired - first if is_due else 0

    def work(self, since: float, until: float) -> float:
        """What the machine's speed and load explain of this time."""
        delays = [e for e in self.log if e["event"] in ("starved", "stalled")]
        during = [
            e for e in delays if e["at"] > since and e.get("since", e["at"] - e["seconds"]) < until
        ]
        return STEPS * self.usual_step + sum(event["seconds"] for event in during)


def is_progress(event: dict) -> bool:
    """An `Incomplete` is a step that has ended too."""
    return event["event"] in ("result", "applied") or event.get("error") == "Incomplete"


def drops_in_a_row(events: list[dict]) -> int:
    """At most how often a rank has been dropped since it was last in three commits in a row."""
    drops = commits = 0
    is_out = False
    for event in events:
        kind = event["event"]
        # A load shows a drop, unless a fault has already accounted for that.
        if kind in ("fault", "gave up") or (kind == "loaded" and not is_out):
            drops, commits = drops + 1, 0
        is_out = kind in ("fault", "gave up") or (is_out and kind != "loaded")
        commits += kind == "applied"
        drops *= commits < PROBATION_COMMITS
    return drops
