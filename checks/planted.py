"""Errors to plant in a good record, each with the promise under which the checker must find it."""

from __future__ import annotations

from collections.abc import Callable

from .arithmetic import expected
from .losses import GIVING_UP, Record
from .verify import Attempt, Checker
from .workload import digest_of_values


class Forger:
    """Picks one whole float32 sum of the world, and rewrites what the ranks got."""

    def __init__(self, record: Record):
        checker = Checker(record)
        list(checker.violations())
        self.record, self.layout = record, checker.layouts["world"]
        self.world, self.max_missing = len(checker.groups["world"]), checker.job["max_missing"]
        self.attempts = next(step for step in checker.steps.values() if self._suits(step))
        self.call = self.attempts[0].call
        self.salts = {attempt.rank: attempt.salt for attempt in self.attempts}
        self.results = [attempt.result for attempt in self.attempts]
        self.events = record[self.attempts[0].process]

    def _suits(self, attempts: list[Attempt]) -> bool:
        call = attempts[0].call
        plain = (call.kind, call.op, call.dtype) == ("all_reduce", "sum", "float32")
        whole = len(attempts) == self.world and all(
            attempt.result and attempt.result["included"] for attempt in attempts
        )
        return plain and whole and call.size > 50

    def hand_out(self, salts: dict[int, int], layout: list[list[int]] | None = None) -> None:
        bits = digest_of_values(self.call, expected(self.call, salts, layout or self.layout))
        for result in self.results:
            result.update(bits=bits, values=bits)

    def too_few(self) -> None:
        members = list(range(self.max_missing + 1, self.world))
        self.hand_out({rank: self.salts[rank] for rank in members})
        for attempt in self.attempts:
            missing = list(range(self.max_missing + 1))
            attempt.result.update(members=members, missing=missing)
            attempt.result["included"] = attempt.rank in members

    def swap_results(self) -> None:
        first, second = [
            index for index, event in enumerate(self.events) if event.get("group") == "world"
        ][:2]
        self.events.insert(second, self.events.pop(first))

    def add(self, event: str, **fields) -> None:
        self.events.append({"event": event, "at": 0, **fields})

    def fail(self, error: str, kept: bool = True) -> None:
        where = {"salt": self.attempts[0].salt, "error_step": self.call.step, "ranks": [0]}
        self.add("error", error=error, text="planted", kept=kept, **where)

    def lose(self, kind: str, count: int) -> None:
        """Ends the world group just after everything else, and after a fault of `count` ranks."""
        end = max(event["at"] for events in self.record.values() for event in events)
        for events in self.record.values():
            events[:] = [e for e in events if e.get("error", e["event"]) not in GIVING_UP]
        faults = self.record["faults"]
        faults[:] = [{"event": "fault", "at": end + 1, "kind": kind, "ranks": [*range(count)]}]
        self.fail("GroupLost")
        self.events[-1]["at"] = end + 2

    def stall(self) -> None:
        """The job doesn't recover, and only later loses a group with good cause."""
        self.lose("kill_host", self.world)
        self.record["faults"].insert(0, {"event": "stuck", "at": 0, "seconds": 60})

    def rewrite_call(self, **fields) -> None:
        next(e for e in self.events if e.get("salt") == self.attempts[0].salt).update(fields)

    def abandon(self) -> None:
        """Leaves a member with a timeout for a step that its peers completed before they closed."""
        end = self.events.index(self.results[0])
        self.events[:] = [e for e in self.events[:end] if e.get("error") not in GIVING_UP]
        self.fail("Timeout")
        stayed = {"event": "stayed", "at": 0, "processes": [self.attempts[0].process]}
        self.record["faults"].append(stayed)


PLANTED: dict[str, tuple[int, Callable[[Forger], None]]] = {
    "one rank gets other bits": (1, lambda f: f.results[0].update(bits="0")),
    "one rank gets other members": (1, lambda f: f.results[0]["members"].pop()),
    "one rank gets Incomplete": (1, lambda f: f.fail("Incomplete")),
    "a member is left out": (2, lambda f: f.hand_out({r: s for r, s in f.salts.items() if r})),
    "a member is counted twice": (2, lambda f: f.hand_out(f.salts, [*f.layout, [0]])),
    "a stale array is added": (2, lambda f: f.hand_out(f.salts | {0: f.salts[0] + 1})),
    "additions in another order": (2, lambda f: f.hand_out(f.salts, [[-1], *f.layout])),
    "a member is also missing": (3, lambda f: f.results[0]["missing"].append(0)),
    "two results swap places": (4, Forger.swap_results),
    "a later call is done first": (4, lambda f: f.results[0].update(overtook=True)),
    "a true sum of too few": (5, Forger.too_few),
    "a member is told it isn't in": (6, lambda f: f.results[0].update(included=False)),
    "an error changes the array": (9, lambda f: f.fail("Timeout", kept=False)),
    "a groundless Mismatch": (10, lambda f: f.fail("Mismatch")),
    "a groundless GroupLost": (10, lambda f: f.fail("GroupLost")),
    "GroupLost, though no agent died": (10, lambda f: f.lose("kill_ranks", f.world)),
    "GroupLost, though a member lives": (10, lambda f: f.lose("kill_host", f.world - 1)),
    "a call hangs": (11, lambda f: f.add("waiting", what="a call", seconds=600)),
    "no recovery, before a group is lost": (12, Forger.stall),
    "a snapshot of another time": (13, lambda f: f.add("loaded", iteration=1, chain="0")),
    "skipped compute is summed": (14, lambda f: f.rewrite_call(lag=1)),
    "an array changes after its error": (9, lambda f: f.add("touched", what="a call")),
    "two iterations are added together": (27, lambda f: f.rewrite_call(iteration=-1)),
    "a group skips steps": (29, lambda f: f.rewrite_call(next_step=10**9)),
    "peers take a result away with them": (30, Forger.abandon),
}
