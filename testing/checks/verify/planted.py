"""Tests of the checker: errors to plant in a good record, each with the promise that it breaks."""

from __future__ import annotations

import copy
from collections.abc import Callable

from testing.checks.verify.arithmetic import expected
from testing.checks.verify.audit import checker_for
from testing.checks.verify.ledger import Block
from testing.checks.verify.losses import GIVING_UP, Record
from testing.checks.verify.steps import Attempt
from testing.checks.workloads.workload import digest_of_values


class Forger:
    """Picks one whole float32 sum of the world, and rewrites what the ranks got."""

    def __init__(self, record: Record):
        self.checker = checker = checker_for(record)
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

    def lose_successors(self) -> None:
        """The only kill came before these processes began, so it can't explain their loss."""
        self.lose("kill_host", self.world)
        born = min(int(name.split("-")[2]) for name in self.checker.processes) / 1e9
        self.record["faults"][0]["at"] = born - 1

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
    "GroupLost, long after a kill": (10, Forger.lose_successors),
    "a call hangs": (11, lambda f: f.add("waiting", what="a call", seconds=600)),
    "no recovery, before a group is lost": (12, Forger.stall),
    "an array changes after its error": (9, lambda f: f.add("touched", what="a call")),
    "two iterations are added together": (27, lambda f: f.rewrite_call(iteration=-1)),
    "a group skips steps": (29, lambda f: f.rewrite_call(next_step=10**9)),
    "peers take a result away with them": (30, Forger.abandon),
}


class IterationForger(Forger):
    """The same, in a committed iteration of a transactional job."""

    def _suits(self, attempts: list[Attempt]) -> bool:
        blocks = [self.checker.block_of[attempt.salt] for attempt in attempts]
        later = blocks[0].number + 1 in self.checker.commits
        return super()._suits(attempts) and all(it.applied for it in blocks) and later

    @property
    def block(self) -> Block:
        return self.checker.block_of[self.attempts[0].salt]

    def span(self) -> slice:
        """The events of that attempt, up to its vote."""
        return slice(self.events.index(self.block.entered), self.events.index(self.block.applied))

    def abort_first(self) -> dict:
        """Gives the rank an earlier attempt with other arrays, and returns its result."""
        events = [e for e in copy.deepcopy(self.events[self.span()]) if e["event"] != "voted"]
        for event in events:
            event.update({"salt": event["salt"] + 1} if "salt" in event else {})
        result = next(e for e in events if e == self.results[0] | {"salt": self.salts[0] + 1})
        self.events[self.span().start : self.span().start] = [
            e for e in events if e["event"] != "result" or e is result
        ]
        for event in self.events[self.span().stop :]:
            event.update({"attempt": event["attempt"] + 1} if event["event"] == "applied" else {})
        return result

    def sum_aborted_array(self) -> None:
        self.abort_first()
        self.hand_out(self.salts | {0: self.salts[0] + 1})

    def never_vote(self) -> None:
        del self.events[self.span().start + 1 :]

    def miss_commit(self) -> None:
        """A member is told of an abort, and tries the committed iteration again."""
        del self.events[self.span().stop :]
        self.add("left", committed=False, known=self.block.number)
        self.events.append(dict(self.block.entered))

    def drop_member(self) -> None:
        for block in self.checker.commits[self.block.number]:
            block.entered["missing"] = block.entered["members"][-1:]
            block.entered["members"] = block.entered["members"][:-1]

    def skip_iteration(self) -> None:
        for block in self.checker.commits[self.block.number]:
            self.record[block.process].remove(block.applied)

    def wait_to_enter(self, seconds: list[int], turns: list[bool]) -> None:
        """Between its first two ticks, a peer's attempts have this rank or lack it, in turn."""
        end = max(event["at"] for events in self.record.values() for event in events)
        last = self.checker.tries[max(self.checker.tries)][0].entered
        self.add("entering", at=end + 1)
        for number, is_in in enumerate(turns):
            members = [rank for rank in range(self.world) if is_in or rank != self.block.rank]
            entry = last | {"at": end + 2.5 * number, "members": members}
            self.record[self.attempts[1].process].append(entry)
        for tick in seconds:
            self.add("waiting", what="enter", seconds=tick, at=end + 1 + tick)

    def refuse(self, error: str) -> None:
        self.add("refused", error=error, text="planted", what="enter", error_step=None, ranks=[])

    def abandon(self) -> None:
        del self.events[self.span().stop :]
        self.add("refused", error="Timeout", text="planted", what="leave")
        stayed = {"event": "stayed", "at": 0, "processes": [self.attempts[0].process]}
        self.record["faults"].append(stayed)


PLANTED_IN_ITERATIONS: dict[str, tuple[int, Callable[[IterationForger], None]]] = {
    name: PLANTED[name]
    for name in (
        "one rank gets other bits",
        "one rank gets other members",
        "a member is left out",
        "a member is counted twice",
        "a stale array is added",
        "additions in another order",
        "a member is also missing",
        "a later call is done first",
        "a true sum of too few",
        "a call hangs",
        "an array changes after its error",
    )
} | {
    "a state of another time": (13, lambda f: f.add("loaded", iteration=1, chain="0")),
    "a torn state": (13, lambda f: f.add("loaded", iteration=0, chain="", intact=False)),
    "a body runs on a stale state": (13, lambda f: f.block.entered.update(iteration=-1)),
    "replicas drift apart": (13, lambda f: f.block.applied.update(chain="0")),
    "an aborted attempt's array is summed": (2, IterationForger.sum_aborted_array),
    "a wrong provisional result": (14, lambda f: f.abort_first().update(bits="0", values="0")),
    "another attempt's result": (14, IterationForger.abort_first),
    "a sum has a rank that takes no part": (27, IterationForger.drop_member),
    "an iteration is skipped": (29, IterationForger.skip_iteration),
    "peers take a commit away with them": (30, IterationForger.abandon),
    "entering hangs": (11, lambda f: f.wait_to_enter([1, 12], [False])),
    "entering hangs, with a drop": (11, lambda f: f.wait_to_enter([1, 12], [True, False])),
    "entering hangs once admitted": (11, lambda f: f.wait_to_enter([1, 12], [False, True])),
    "a commit without a member's vote": (33, IterationForger.never_vote),
    "a commit for some members only": (33, IterationForger.miss_commit),
    "update runs twice": (33, lambda f: f.events.append(dict(f.block.applied))),
    "a groundless StateLost": (10, lambda f: f.refuse("StateLost")),
    "a groundless Closed": (10, lambda f: f.refuse("Closed")),
    "a groundless TooManyAborts": (10, lambda f: f.refuse("TooManyAborts")),
    "FellBehind in a transactional job": (10, lambda f: f.refuse("FellBehind")),
}
