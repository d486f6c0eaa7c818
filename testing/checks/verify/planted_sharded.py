"""Errors that audit.py and model.py must find, each planted in a good record."""

from __future__ import annotations

import copy
from collections.abc import Callable

from testing.checks.verify.arithmetic import expected
from testing.checks.verify.audit import checker_for
from testing.checks.verify.losses import Record
from testing.checks.workloads.workload import EXCHANGES, digest_of_values


class Tamperer:
    """Works on the first process of rank 0, and on what happened before any fault."""

    def __init__(self, record: Record):
        self.record, self.checker = record, checker_for(record)
        list(self.checker.violations())
        self.events = record[min(name for name in record if name.startswith("rank-0-"))]

    def first(self, kind: str, **fields) -> dict:
        return next(e for e in self.events if e["event"] == kind and fields.items() <= e.items())

    def insert_before(self, later: dict, kind: str, **fields) -> None:
        self.events.insert(self.events.index(later), {"event": kind, "at": later["at"], **fields})

    def outside(self) -> list:
        """Everyone's calls to the job's first step, which comes before any iteration."""
        gaps = [gap for gap in self.checker.gaps[0] if gap.event.get("late") is False]
        own = next(iter(next(gap for gap in gaps if gap.rank == 0).calls.values()))
        return [it for gap in gaps for it in gap.calls.values() if it.call == own.call]

    def add_stale_array(self) -> None:
        calls = self.outside()
        call, salts = calls[0].call, {it.rank: it.salt + 1 for it in calls}
        bits = digest_of_values(call, expected(call, salts, self.checker.layouts[call.group]))
        for attempt in calls:
            attempt.result.update(bits=bits, values=bits)

    def fail(self, results: list[dict], error: str, kept: bool = True) -> None:
        for result in results:
            result.update(event="error", error=error, text="planted", kept=kept)
            result.update(error_step=result["step"], ranks=[0])

    def fail_outside(self, count: int | None, kept: bool = True) -> None:
        self.fail([it.result for it in self.outside()[:count]], "Incomplete", kept)

    def fail_subgroup(self, error: str) -> None:
        self.fail([self.first("result", group="even")], error)

    def abort_once(self) -> None:
        """The attempt that came soonest after a commit is aborted, though nothing has happened."""
        blocks = self.checker.blocks[self.checker.commits[1][0].process][1:10]
        block = min(blocks, key=lambda it: it.applied["at"] - it.entered["at"])
        self.events, entered = self.record[block.process], block.entered
        left = {"event": "left", "at": entered["at"], "committed": False, "known": block.number}
        index = self.events.index(entered)
        self.events[index:index] = [dict(entered), left]
        for event in self.events[index:]:
            event.update({"attempt": event["attempt"] + 1} if event["event"] == "applied" else {})

    def refuse(self, error: str) -> None:
        fields = {"error": error, "text": "planted", "what": "enter", "ranks": []}
        self.insert_before(self.first("entered"), "refused", **fields)

    def begin_again(self) -> None:
        """New processes run the job's first iteration once more, with other arrays."""
        for name, events in list(self.checker.processes.items()):
            ends = [index for index, event in enumerate(events) if event["event"] == "left"]
            self.record[f"{name}0"] = again = copy.deepcopy(events[: ends[0] if ends else 0])
            for event in again:
                event.update({"salt": event["salt"] + 1} if "salt" in event else {})

    def result_of(self, kind: str) -> dict:
        attempts = (it for attempts in self.checker.steps.values() for it in attempts)
        return next(it.result for it in attempts if it.result and it.call.kind == kind)

    def swap_parts(self) -> None:
        """Two ranks each get the other's part of a scatter."""
        for attempts in self.checker.steps.values():
            results = [it.result for it in attempts if it.result and it.call.kind == "scatter"]
            if len({result["values"] for result in results[:2]}) == 2:
                first, second = results[:2]
                first["values"], second["values"] = second["values"], first["values"]
                return

    def last(self, kind: str) -> dict:
        return next(e for events in self.record.values() for e in events if e["event"] == kind)


Planted = dict[str, tuple[int, Callable[[Tamperer], None]]]
PLANTED_IN_SHARDS: Planted = {
    "other bits between iterations": (2, lambda t: t.outside()[0].result.update(values="0")),
    "a stale array between iterations": (2, Tamperer.add_stale_array),
    "one survivor's call fails": (38, lambda t: t.fail_outside(1)),
    "a call fails, though nobody was out": (38, lambda t: t.fail_outside(None)),
    "a failed call changes its array": (9, lambda t: t.fail_outside(None, kept=False)),
    "a call succeeds after an abort": (38, lambda t: t.first("between").update(after="abort")),
    "a call succeeds without a rank": (38, lambda t: t.first("between").update(missing=[0])),
    "a replacement's call succeeds": (38, lambda t: t.first("between").update(late=True)),
    "an exception is absorbed": (39, lambda t: t.insert_before(t.first("left"), "raised")),
    "a late call has a result": (
        40,
        lambda t: t.insert_before(t.first("left"), "late call", outcome="a result"),
    ),
    "a needless abort": (41, Tamperer.abort_once),
    "a rank finishes with a stale state": (42, lambda t: t.last("finished").update(iteration=1)),
    "a rank finishes with another state": (13, lambda t: t.last("finished").update(chain="0")),
    "a rank never hears of the end": (42, lambda t: t.last("ended").update(waiting=[0])),
    "the job begins again": (3, Tamperer.begin_again),
    "a first process is told that it is late": (43, lambda t: t.first("between").update(late=True)),
    "a groundless StateLost": (10, lambda t: t.refuse("StateLost")),
    "a groundless Mismatch": (10, lambda t: t.refuse("Mismatch")),
    "mates run different bodies": (
        46,
        lambda t: t.insert_before(t.first("left"), "unpaired", calls=[]),
    ),
    "a borrowed result changes": (
        45,
        lambda t: t.insert_before(t.first("left"), "bad loan", what="planted"),
    ),
}
PLANTED_IN_SUBGROUPS: Planted = {
    "a member is refused": (10, lambda t: t.fail_subgroup("ConfigError")),
    "a whole subgroup is lost": (10, lambda t: t.fail_subgroup("GroupLost")),
    "a rank is taken back": (44, lambda t: t.first("began").update(late=True)),
    "a wrong sum": (2, lambda t: t.first("result", group="even").update(values="0")),
}
PLANTED_IN_EXCHANGES: Planted = {
    f"{kind} gives other bits": (2, lambda t, kind=kind: t.result_of(kind).update(values="0"))
    for kind in EXCHANGES
} | {
    "two ranks get each other's parts": (2, Tamperer.swap_parts),
    "a gather lacks a rank": (5, lambda t: t.result_of("gather")["members"].pop()),
    "a message is sent to nobody": (5, lambda t: t.result_of("message")["members"].pop()),
}


def first_commits(record: Record) -> list[dict]:
    return [e for events in record.values() for e in events if e.get("number") == 0]


PLANTED_IN_MODELS: dict[str, tuple[int, Callable[[list[dict]], object]]] = {
    "other weights": (47, lambda commits: commits[0].update(state="0")),
    "a forward pass on other weights": (47, lambda commits: commits[0].update(seen="0")),
    "a buffer keeps an aborted pass": (47, lambda commits: commits[0].update(passes=2)),
    "an unreported member": (47, lambda commits: [it["members"].pop() for it in commits]),
    "one rank gets other members": (1, lambda commits: commits[0]["members"].pop()),
}
