"""Promise 15: only a rank that died, or was absent for `patience`, is dropped.

A busy machine can make a healthy rank absent, and then dropping it is right. So each excuse here is
something that the record shows, and a drop without one fails the run, however busy the machine.
Under `max_slowdown` slowness is an excuse too, but only once the host has warned of a slow NIC.
"""

from __future__ import annotations

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime

from testing.checks.faults.job import PATIENCE
from testing.checks.verify.losses import GIVING_UP, Record, is_final

# Absence for this long is an excuse. The rest of `patience` allows for copying, and for the time
# between a line of the record and what it describes.
ABSENT_SECONDS = PATIENCE / 2
# TCP doubles its timeout from this, so it stays silent for up to twice as long as a cut, and this.
FIRST_TIMEOUT_SECONDS = 0.2
# What the others wait for a rank to do, and how it shows that it has stopped waiting.
MOVES = {"call", "entering", "voted", "exchanging"}
RETURNS = {"entered", "left", "unwound", "refused", "exchanged"}
# The lines of the agents' log, as operating.md shows them, after the time in UTC.
NIC_NEWS = re.compile(r"(\d{4}-[\d-]+T[\d:.]+)Z .*host (\d+) .*: NIC (\S+) (is slow|has recovered)")


@dataclass
class SlowNic:
    """A warning, and how long it stood. `host` is a position in the layout that ranks are told."""

    host: int
    since: float
    until: float = math.inf


def slow_nics(log: str) -> list[SlowNic]:
    spells, latest = [], {}
    for stamp, host, nic, news in NIC_NEWS.findall(log):
        at = datetime.fromisoformat(f"{stamp}+00:00").timestamp()
        if ended := latest.pop((host, nic), None):
            ended.until = at
        if news == "is slow":
            spells.append(latest.setdefault((host, nic), SlowNic(int(host), at)))
    return spells


def wrongful_drops(record: Record, job: dict, warnings: Sequence[SlowNic] = ()) -> Iterator[str]:
    """Looks at each episode, from one step that lacked nobody to the next."""
    faults = record.get("faults", [])
    steps = first_results(record)
    wholes = [event["at"] for event in faults if event["event"] == "whole"]
    for begin, end in itertools.pairwise(wholes):
        dropped: dict[int, float] = {}
        for step in steps:
            if begin < step["at"] < end:
                dropped = dict.fromkeys(step["missing"], step["at"]) | dropped
        for rank, at in sorted(dropped.items()):
            episode = Episode(record, job, warnings, begin, at)
            if not any(map(episode.excuses, replica_of(rank, record))):
                kinds = [(fault["kind"], fault["hosts"]) for fault in episode.faults]
                yield f"rank {rank} was dropped at {at:.1f} without cause, during {kinds}"


def replica_size(record: Record) -> int | None:
    starts = (e for events in record.values() for e in events if e["event"] == "start")
    return next(starts, {}).get("replica_size")


def replica_of(rank: int, record: Record) -> range:
    """The ranks that are out whenever this one is, so that a cause for one is a cause for all."""
    size = replica_size(record) or 1
    return range(rank - rank % size, rank - rank % size + size)


def first_results(record: Record) -> list[dict]:
    """The earliest sign of each step of the whole job, in order of time."""
    first: dict[int, dict] = {}
    size = replica_size(record)
    results = [event for events in record.values() for event in events if is_final(event, size)]
    for result in sorted(results, key=lambda result: result["at"]):
        first.setdefault(result["iteration" if size else "step"], result)
    return list(first.values())


class Episode:
    """What happened from when the job was last whole until a rank was first missed."""

    def __init__(
        self, record: Record, job: dict, warnings: Sequence[SlowNic], begin: float, end: float
    ):
        self.record, self.job, self.begin, self.end = record, job, begin, end
        self.warnings = warnings if job.get("max_slowdown", "off") != "off" else []
        self.log = record["faults"]
        self.repairs = {e["began"]: e["at"] for e in self.log if e["event"] == "over"}
        faults = [e for e in self.log if e["event"] == "fault" and e["at"] < end]
        self.faults = [e for e in faults if e["at"] > begin or begin < self.ends(e) < math.inf]
        # The step of each move, by the identity of its event, and when ranks saw each step end.
        self.steps: dict[int, tuple] = {}
        self.step_ends: dict[tuple | None, list[float]] = defaultdict(list)

    def ends(self, fault: dict) -> float:
        """When a pause or a cut has no more effect. Other faults last for their episode."""
        repaired = self.repairs.get(fault["at"], math.inf)
        backoff = repaired - fault["at"] + FIRST_TIMEOUT_SECONDS
        return repaired + (backoff if "hears_nothing" in fault else 0)

    def excuses(self, rank: int) -> bool:
        host = next(host for host, ranks in enumerate(self.job["layout"]) if rank in ranks)
        harm = [fault for fault in self.faults if rank in fault["ranks"]]
        harm = [fault for fault in harm if fault["kind"] != "slow_host"]
        harmed_seconds = sum(self.ends(fault) - fault["at"] for fault in harm)
        return (
            harmed_seconds + self.stalled_seconds() >= ABSENT_SECONDS
            or self.gave_up(rank)
            or self.was_named_slow(rank)
            or self.was_cut_off(host)
            or self.was_late(rank)
        )

    def stalled_seconds(self) -> float:
        stalls = [e for e in self.log if e["event"] == "stalled" and e["at"] > self.begin]
        return sum(e["seconds"] for e in stalls if e["at"] - e["seconds"] < self.end)

    def events_of(self, rank: int) -> list[dict]:
        files = [events for name, events in self.record.items() if name.startswith(f"rank-{rank}-")]
        return sorted(itertools.chain(*files), key=lambda event: event["at"])

    def gave_up(self, rank: int) -> bool:
        """By its own choice. An error such as `FellBehind` may be the result of the drop."""
        return any(
            self.begin - PATIENCE < event["at"] < self.end and event["event"] in GIVING_UP
            for event in self.events_of(rank)
        )

    def was_named_slow(self, rank: int) -> bool:
        """Whether a warning about its host stood in this episode, before the drop showed."""
        starts = (e for events in self.record.values() for e in events if e["event"] == "start")
        start = next(starts, {})
        stood = (it for it in self.warnings if it.since < self.end and it.until > self.begin)
        return any(rank in start["layout"][it.host] for it in stood)

    def was_cut_off(self, host: int) -> bool:
        """Whether the faults of others, taken together, left it no way to reach most hosts."""
        layout, cuts, dead_rails = self.job["layout"], set(), defaultdict(set)
        others = set(range(len(layout))) - {host}
        for fault in self.faults:
            if host in fault["hosts"] and fault["ranks"]:
                continue
            if fault["ranks"] and not fault["kind"].endswith(("_rank", "_ranks")):
                others -= set(fault["hosts"])
            for listeners, speakers in fault.get("hears_nothing", fault.get("hears_little", [])):
                cuts |= set(map(frozenset, itertools.product(listeners, speakers)))
            if fault["kind"] in ("dead_rail", "flapping"):
                dead_rails[fault["hosts"][0]].add(fault["rail"])
        reached = [host]
        for near in reached:
            for far in sorted(others):
                has_rail = len(dead_rails[near] | dead_rails[far]) < self.job["rails"]
                if has_rail and {near, far} not in cuts:
                    others.remove(far)
                    reached.append(far)
        # Without a majority elsewhere, nobody could have dropped it.
        return 2 * len(reached) < len(layout)

    def was_late(self, rank: int) -> bool:
        """Whether it took too long over its next move, when no step kept it from making it."""
        if not self.steps:
            self.index_steps()
        events = [event for event in self.events_of(rank) if event["at"] < self.end]
        moves = [index for index, event in enumerate(events) if event["event"] in MOVES]
        for index, later in itertools.pairwise([*moves, None]):
            at, until = events[index]["at"], self.end if later is None else events[later]["at"]
            if until <= self.begin or until - at < ABSENT_SECONDS:
                continue
            free = max(map(self.ended, unanswered(events[: index + 1])))
            if free > until:
                # It was told of an abort, or is still waiting, or didn't wait for those steps.
                answers = [e["at"] for e in events[index:later] if e["event"] in RETURNS]
                free = max(answers, default=math.inf if later is None else at)
            if until - free >= ABSENT_SECONDS:
                return True
        return False

    def ended(self, move: dict) -> float:
        """When the step that a call or a vote belongs to first ended for any rank."""
        step = self.steps.get(id(move))
        return min((at for at in self.step_ends[step] if at > move["at"]), default=math.inf)

    def index_steps(self) -> None:
        for events in self.record.values():
            iteration, calls = None, {}
            for event in events:
                kind = event["event"]
                if kind == "entered":
                    iteration = event["number"]
                elif kind == "voted":
                    self.steps[id(event)] = (iteration,)
                elif kind == "applied":
                    self.step_ends[iteration,].append(event["at"])
                elif kind == "call":
                    step = (iteration, event["call"][0], event["next_step"])
                    self.steps[id(event)] = calls[event["salt"]] = step
                elif kind == "result" or event.get("error") == "Incomplete":
                    self.step_ends[calls[event["salt"]]].append(event["at"])


def unanswered(events: list[dict]) -> list[dict]:
    """The last of a rank's events, which is a move, and the earlier calls that it may wait for."""
    calls: dict[int, dict] = {}
    for event in events[:-1]:
        if event["event"] in ("start", "joined", "entering", "left"):
            calls.clear()
        elif event["event"] == "call":
            calls[event["salt"]] = event
        elif event["event"] == "result" or event.get("error") == "Incomplete":
            calls.pop(event["salt"], None)
    return [events[-1], *calls.values()] if events[-1]["event"] == "call" else events[-1:]
