"""Checks transactor.py's records: calls between iterations, user errors, and how a job ends."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from testing.checks.verify.drops import replica_size
from testing.checks.verify.ledger import MOST_ABORTS, Block, Ledger
from testing.checks.verify.losses import Record, causes_of_absence
from testing.checks.verify.model import Replay
from testing.checks.verify.steps import STILL_BOUND, Attempt, Checker, Violation
from testing.checks.workloads.families import SHARDED
from testing.checks.workloads.workload import Call


def checker_for(record: Record) -> Checker | Replay:
    seeds = (e["seed"] for events in record.values() for e in events if e["event"] == "start")
    family, plain, transactional = SHARDED.get(next(seeds, 0) // 100), Checker, Ledger
    if family == "pytorch":
        return Replay(record)
    if family:
        plain, transactional = SubgroupAudit, Audit
    return (transactional if replica_size(record) else plain)(record)


@dataclass
class Gap:
    """One process's calls between two blocks."""

    process: str
    rank: int
    event: dict
    calls: dict[int, Attempt] = field(default_factory=dict)
    # Whether it went on without loading a state, which shows that it was never dropped.
    stayed: bool = False

    def forbids(self, ranks: list[int]) -> bool:
        """Whether a call in a group of these ranks had to fail."""
        lacks_ranks = not set(ranks).isdisjoint(self.event.get("missing", []))
        return self.event["after"] == "abort" or self.event.get("late") or lacks_ranks


class Audit(Ledger):
    def __init__(self, record: Record):
        super().__init__(record)
        self.gaps: dict[int, list[Gap]] = defaultdict(list)
        self.events = [event for events in self.processes.values() for event in events]
        self.mismatched = {e["number"] for e in self.events if e.get("kind") == "mismatch"}
        self.plan = next((event for event in self.faults if event["event"] == "plan"), {})
        self.loss = next((event for event in self.faults if event.get("kind") == "lose_state"), {})

    def check_process(self, name: str, events: list[dict]) -> Iterator[Violation]:
        rank, inside = int(name.split("-")[1]), []
        gap, has_raised = None, False
        for event in events:
            kind = event["event"]
            if kind == "between":
                gap = Gap(name, rank, event)
                self.gaps[event["known"]].append(gap)
            elif kind == "entering":
                has_raised = False
            elif kind in ("entered", "loaded") and gap:
                gap.stayed, gap = kind == "entered", None
            elif kind in ("call", "result", "error") and gap:
                yield from self.check_outside(gap, event)
                continue
            elif kind == "raised":
                has_raised = True
            elif kind == "left" and has_raised:
                yield 39, "the block absorbed an exception of the program's"
            elif kind == "late call" and event["outcome"] not in ("Aborted", "AgentLost"):
                yield 40, f"a group that was bound to an old attempt gave {event['outcome']}"
            elif kind == "unpaired":
                yield 46, f"another library had to pair the calls {event['calls']}"
            elif kind == "finished":
                yield from self.check_state(rank % self.size, event)
                if event["iteration"] != self.plan["iterations"]:
                    yield 42, f"it finished with the state of iteration {event['iteration']}"
            if kind in ("mishap", "late call", "finished"):
                self.counts[f"{kind} {event.get('kind', '')}".strip()] += 1
            if kind == "between" and "late" in event and not self.loss.get("agents"):
                yield from check_lateness(self, name, event["late"])
            inside.append(event)
        yield from super().check_process(name, inside)

    def check_outside(self, gap: Gap, event: dict) -> Iterator[Violation]:
        if event["event"] == "call":
            call, known = Call(*event["call"]), gap.event["known"]
            position = self.groups[call.group].index(gap.rank)
            gap.calls[event["salt"]] = Attempt(gap.process, position, call, event["salt"], known, 0)
            return
        attempt = gap.calls[event["salt"]]
        where = f"a call to {attempt.call.group} after {gap.event}"
        if event["event"] == "result":
            attempt.result = event
            self.counts["results"] += 1
            if event["missing"] or gap.forbids(self.groups[attempt.call.group]):
                yield 38, f"{where} had to fail, but gave {event}"
            if not event["input_kept"]:
                yield 9, f"{where} changed its input"
            return
        attempt.errors.append(event["error"])
        self.counts[f"error {event['error']}, between iterations"] += 1
        expected = STILL_BOUND | {"Incomplete", "Aborted", "AgentLost"}
        has_cause = self.is_end(event) or self.is_evicted_twin(event, attempt)
        if event["error"] not in expected and not has_cause:
            yield 10, f"{where} raised {event['error']}: {event['text']}"
        if not event["kept"]:
            yield 9, f"{where}: the arrays changed, with {event['error']}"

    def is_end(self, event: dict) -> bool:
        """Whether the error tells of an end that the job has come to."""
        if event["error"] == "StateLost":
            return bool(self.loss) and self.loss["at"] < event["at"]
        return event["error"] == self.plan.get("ending") == "TooManyAborts"

    def is_expected(self, event: dict, attempt: Attempt | None) -> bool:
        if event["error"] == "Mismatch":
            return attempt.iteration in self.mismatched if attempt else self.left_mismatch(event)
        return super().is_expected(event, attempt) or (not attempt and self.is_end(event))

    def left_mismatch(self, event: dict) -> bool:
        """Leaving a block raises the error of a call that nobody had waited for."""
        blocks = next(self.blocks[name] for name, es in self.processes.items() if event in es)
        earlier = [block for block in blocks if block.entered["at"] < event["at"]]
        return event["what"] == "leave" and earlier[-1].number in self.mismatched

    def check_steps(self) -> Iterator[Violation]:
        yield from super().check_steps()
        for known, gaps in sorted(self.gaps.items()):
            steps: dict[tuple[str, int], list[tuple[Gap, Attempt]]] = defaultdict(list)
            for gap in gaps:
                for attempt in gap.calls.values():
                    if not gap.forbids(self.groups[attempt.call.group]):
                        steps[attempt.call.group, attempt.call.step].append((gap, attempt))
            for (group, step), calls in steps.items():
                for promise, text in self.check_final(self.groups[group], calls, gaps):
                    yield promise, f"after {known} commits, {group} call {step}: {text}"

    def check_final(
        self, ranks: list[int], calls: list[tuple[Gap, Attempt]], gaps: list[Gap]
    ) -> Iterator[Violation]:
        # A rank that was dropped is no survivor, so its error says nothing of the step.
        attempts = [replace(attempt, errors=[]) for _, attempt in calls]
        yield from self.check_step(attempts)
        results = [it.result for it in attempts if it.result]
        self.counts["steps between iterations"] += bool(results)
        if len({result["step"] for result in results}) > 1:
            yield 4, "the reports have different step numbers"
        failed = [it for gap, it in calls if gap.stayed and not it.result]
        replicas = {rank // self.size for rank in ranks}
        stayed = {gap.rank for gap in gaps if gap.stayed and not gap.forbids([])}
        needed = {rank for rank in self.groups["world"] if rank // self.size in replicas}
        if failed:
            # A rank's mate needn't be in the call, so it may enter the next block and be killed
            # there. That takes their replica out while the call is still under way.
            mates = [gap for gap in gaps if gap.rank in needed.difference(ranks)]
            stayed -= {gap.rank for gap in mates if self.was_lost_before(gap, failed[0])}
        if failed and results:
            yield 38, f"it returned for some, but the survivor {failed[0]} got no result"
        elif failed and needed <= stayed:
            yield 38, f"no rank was out, but it failed: {failed[0]}"

    def was_lost_before(self, gap: Gap, failed: Attempt) -> bool:
        """Whether a fault ended the gap's process after the gap began, and before a call failed."""
        if any(it.process == gap.process for it in self.gaps.get(gap.event["known"] + 1, [])):
            return False
        events = self.processes[failed.process]
        failed_at = max(it["at"] for it in events if it.get("salt") == failed.salt)
        over = {it["began"]: it["at"] for it in self.faults if it["event"] == "over"}
        # A kill is written down up to a second before it strikes.
        return any(
            it["at"] < failed_at and gap.event["at"] < over.get(it["at"], it["at"] + 1)
            for it in self.faults
            if it["event"] == "fault" and gap.rank in it["ranks"]
        )

    def check_ends(self, voters: set[Block]) -> Iterator[Violation]:
        yield from super().check_ends(voters)
        ending = self.plan.get("ending")
        for event in self.faults:
            if event["event"] == "ended" and event["waiting"]:
                yield 42, f"the ranks {event['waiting']} never heard of the job's end: {ending}"
        if not any(event["event"] == "ended" for event in self.faults):
            return
        self.counts[f"ending {ending}"] += 1
        if ending == "finished" and not self.counts["finished"]:
            yield 42, "no rank finished"
        for name, events in self.processes.items():
            if any(event["event"] == "stopped" for event in events):
                last = next(e for e in reversed(events) if e["event"] == "refused")
                if last["error"] != {"finished": "Closed"}.get(ending, ending):
                    yield 42, f"{name} got {last['error']}, where the job's end was {ending}"
                elif ending == "TooManyAborts" and not {*last["ranks"]} & {*self.plan["bad_ranks"]}:
                    yield 39, f"{name}: no rank that failed is named by {last['text']}"
        if ending == "TooManyAborts":
            for number in range(self.plan["bad_batch"], max(self.tries, default=0) + 1):
                yield from self.check_aborts(self.tries[number])

    def check_aborts(self, tries: list[Block]) -> Iterator[Violation]:
        """An attempt that a crash ended as well may go uncounted, and each fault has a few."""
        raised = Counter(block.rank for block in tries if block.raised)
        faults = sum(event["event"] == "fault" for event in self.faults)
        if max(raised.values(), default=0) > MOST_ABORTS + 2 * faults:
            yield 39, f"a batch failed more than {MOST_ABORTS} times: {dict(raised)}"


def check_lateness(checker: Checker, name: str, is_late: bool) -> Iterator[Violation]:
    """No fault comes before the first step, so only a rank's first process starts the job."""
    first = min(it for it in checker.processes if it.split("-")[1] == name.split("-")[1])
    if is_late == (name == first):
        yield 43, f"joined_late is {is_late}"


class SubgroupAudit(Checker):
    """A plain job, whose subgroups take no rank back, and end if they lose too many."""

    def __init__(self, record: Record):
        super().__init__(record)
        # The processes that have been out, and the number of their calls by then.
        self.out: dict[str, int] = {}

    def lost_groups(self) -> dict[str, float]:
        return {group: at for group, at in super().lost_groups().items() if group == "world"}

    def check_process(self, name: str, events: list[dict]) -> Iterator[Violation]:
        calls = joins = 0
        for event in events:
            calls += event["event"] == "call"
            joins += event["event"] == "joined"
            if event["event"] == "began":
                yield from check_lateness(self, name, event["late"])
            if event.get("late") or joins > 1:
                self.out.setdefault(name, calls)
        yield from super().check_process(name, events)

    def is_barred(self, attempt: Attempt) -> bool:
        was_out = attempt.number >= self.out.get(attempt.process, math.inf)
        return was_out and attempt.call.group != "world"

    def check_call(self, attempt: Attempt, event: dict) -> Iterator[Violation]:
        if not self.is_barred(attempt):
            yield from super().check_call(attempt, event)

    def check_result(self, attempt: Attempt, last_handed: int) -> Iterator[Violation]:
        yield from super().check_result(attempt, last_handed)
        if self.is_barred(attempt):
            yield 44, f"{attempt.call.group} took back a rank that had been out"

    def is_expected(self, event: dict, attempt: Attempt | None) -> bool:
        if attempt and event["error"] == "ConfigError":
            return self.is_barred(attempt) or self.is_evicted_twin(event, attempt)
        if attempt and event["error"] == "GroupLost" and attempt.call.group != "world":
            group, ranks = attempt.call.group, self.groups[attempt.call.group]
            lost = sum(bool(causes_of_absence(self.record, group, r, event["at"])) for r in ranks)
            return lost > self.job["max_missing"] or lost == len(ranks)
        return super().is_expected(event, attempt)
