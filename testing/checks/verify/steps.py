"""Tests a record against promises.md. It needs only the recorders' files, from any machines."""

from __future__ import annotations

import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from testing.checks.verify.arithmetic import expected
from testing.checks.verify.drops import first_results
from testing.checks.verify.losses import GIVING_UP, Record, may_be_lost
from testing.checks.workloads.exchanges import expected_by
from testing.checks.workloads.families import workload
from testing.checks.workloads.workload import (
    DIFFERING_BY_RANK,
    EXCHANGES,
    NEEDING_ALL,
    Call,
    digest,
    digest_of_values,
)

STILL_BOUND = {"Timeout", "TooManyMissing", "NoQuorum"}
# What a correct program may meet under faults that a run is promised to outlive.
EXPECTED = STILL_BOUND | {"Incomplete", "FellBehind", "AgentLost", "Closed", "KeyboardInterrupt"}
SLACK_SECONDS = 5
Violation = tuple[int, str]


def read(folder: Path) -> Record:
    """Events by file. A last line without its newline was cut short by a kill."""
    return {
        path.stem: [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]
        for path in sorted(folder.glob("*.jsonl"))
    }


@dataclass
class Attempt:
    """One call by one process. `rank` is in the numbers of the call's group."""

    process: str
    rank: int
    call: Call
    salt: int
    iteration: int
    number: int
    result: dict | None = None
    errors: list[str] = field(default_factory=list)

    def unanswered(self) -> Attempt:
        return replace(self, result=None)


class Checker:
    """For plain jobs. ledger.py extends it to transactional ones."""

    def __init__(self, record: Record):
        self.record, self.faults = record, record.get("faults", [])
        self.processes = {name: events for name, events in record.items() if name != "faults"}
        self.starts = [e for es in self.processes.values() for e in es if e["event"] == "start"]
        self.steps: dict[tuple[str, int], list[Attempt]] = defaultdict(list)
        self.layouts: dict[str, list[list[int]]] = {}
        self.gave_up: dict[str, int] = {}
        self.counts: Counter[str] = Counter()

    def violations(self) -> Iterator[Violation]:
        self.counts.update(f"fault {e['kind']}" for e in self.faults if e["event"] == "fault")
        threads = (it for e in self.faults if e["event"] == "threads" for it in e["counts"])
        self.counts.update(
            f"agents seen {'with' if it > 1 else 'without'} workers" for it in threads
        )
        if not self.starts:
            yield 12, "the job never started"
            return
        self.job = self.starts[0]
        # One rank may have a shorter one, but it uses the others' for its later waits.
        self.timeout = max(start["timeout"] for start in self.starts)
        if any(start["layout"] != self.job["layout"] for start in self.starts):
            yield 7, "processes were told different layouts"
        self.work = workload(self.job["seed"], sum(map(len, self.job["layout"])), 1)
        self.groups = self.work.groups
        self.lost = self.lost_groups()
        for event in self.faults:
            if event["event"] == "stuck" and all(at > event["at"] for at in self.lost.values()):
                yield 12, f"not whole {event['seconds']:.0f} s after every fault was repaired"
        for name, events in self.processes.items():
            for promise, text in self.check_process(name, events):
                yield promise, f"{name}: {text}"
        yield from self.check_steps()
        last = first_results(self.record)[-20:]
        self.counts["of the last 20 steps, lacking ranks"] = sum(bool(it["missing"]) for it in last)
        if not self.counts["steps"]:
            yield 12, "no step completed"

    def check_steps(self) -> Iterator[Violation]:
        for (group, step), attempts in sorted(self.steps.items()):
            for promise, text in self.check_step(attempts):
                yield promise, f"{group} step {step}: {text}"
        yield from self.check_gaps()
        yield from self.check_stayers()

    def lost_groups(self) -> dict[str, float]:
        """Those that ended with a `GroupLost` for which the faults gave cause, and when."""
        events = [event for events in self.processes.values() for event in events]
        groups = {e["salt"]: e["call"][0] for e in events if e["event"] == "call"}
        errors = [e for e in events if e.get("error") == "GroupLost"]
        # From `init` or `rejoin`, it can only be about the world.
        first = {
            groups.get(e.get("salt"), "world"): e["at"]
            for e in sorted(errors, key=lambda e: e["at"], reverse=True)
        }
        return {
            group: at
            for group, at in first.items()
            if may_be_lost(self.record, group, self.groups[group], at)
        }

    def check_gaps(self) -> Iterator[Violation]:
        for (group, step), attempts in self.steps.items():
            if step and any(it.result for it in attempts) and (group, step - 1) not in self.steps:
                yield 29, f"{group} completed step {step}, but nobody called the one before"

    def check_stayers(self) -> Iterator[Violation]:
        """A member that outlives its peers' `close` is owed the steps that they completed."""
        stayers = {name for e in self.faults if e["event"] == "stayed" for name in e["processes"]}
        for (group, step), attempts in self.steps.items():
            members = next((it.result["members"] for it in attempts if it.result), [])
            for it in attempts:
                owed = it.process in stayers and it.number >= self.gave_up.get(it.process, 0)
                # It has no error if the process is still waiting for a call of another group.
                if owed and it.rank in members and it.errors and not it.result:
                    yield 30, f"{it.process} never got {group} step {step}: {it.errors}"

    def check_process(self, name: str, events: list[dict]) -> Iterator[Violation]:
        rank, attempts = int(name.split("-")[1]), {}
        handed: dict[str, int] = {}
        for event in events:
            kind = event["event"]
            if kind in GIVING_UP or event.get("error") in GIVING_UP:
                self.gave_up[name] = len(attempts)
            if kind == "call":
                call = Call(*event["call"])
                position = self.groups[call.group].index(rank)
                salt, iteration = event["salt"], event["iteration"]
                attempts[salt] = Attempt(name, position, call, salt, iteration, len(attempts))
                yield from self.check_call(attempts[salt], event)
            elif kind == "result":
                attempt = attempts[event["salt"]]
                attempt.result = event
                yield from self.check_result(attempt, handed.get(attempt.call.group, -1))
                handed[attempt.call.group] = event["step"]
            elif kind in ("error", "refused"):
                yield from self.check_error(event, attempts.get(event.get("salt")))
            elif kind == "groups":
                yield from self.check_layouts(event["layouts"])
            elif kind in ("joined", "entered"):
                handed.clear()
            elif kind == "waiting" and event["seconds"] > self.timeout + SLACK_SECONDS:
                yield 11, f"{event['what']} has waited {event['seconds']} s"
            elif kind == "bad loan":
                yield 45, f"a borrowed result {event['what']}"
            elif kind == "touched":
                yield 9, f"{event['what']}: the arrays were written to after an error"
            elif kind in (
                "closed",
                "gave up",
                "interrupted outside a wait",
                "interrupted too late",
            ):
                self.counts[kind] += 1
            elif kind == "crash":
                yield 10, f"an error that is no driftsum.Error: {event['text']}"

    def check_call(self, attempt: Attempt, event: dict) -> Iterator[Violation]:
        call = attempt.call
        self.steps[call.group, event["next_step"]].append(attempt)
        # A call to a lost group must fail. If it has a result, its step is checked there.
        if event["next_step"] != call.step and call.group not in self.lost:
            yield 4, f"at step {event['next_step']} of {call.group}, not {call.step}"

    def check_layouts(self, layouts: dict[str, list[list[int]]]) -> Iterator[Violation]:
        for group, layout in layouts.items():
            ranks = self.groups[group]
            hosts = [[ranks.index(r) for r in host if r in ranks] for host in self.job["layout"]]
            agreed = self.layouts.setdefault(group, layout) == layout
            if not agreed or sorted(filter(None, layout)) != sorted(filter(None, hosts)):
                yield 7, f"{group} has the layout {layout}"

    def check_result(self, attempt: Attempt, last_handed: int) -> Iterator[Violation]:
        call, result = attempt.call, attempt.result
        where, ranks = f"{call.group} step {call.step}", range(len(self.groups[call.group]))
        self.counts["results"] += 1
        if result["step"] != call.step or result["step"] <= last_handed or result["overtook"]:
            yield 4, f"{where} came out of order, as step {result['step']}"
        if result["members"] != [rank for rank in ranks if rank not in result["missing"]]:
            yield 3, f"{where}: members and missing don't make up the group"
        if len(result["missing"]) > self.job["max_missing"]:
            yield 5, f"{where} lacks {result['missing']}"
        needed = {"broadcast": [call.root]} | dict.fromkeys(NEEDING_ALL, ranks)
        if set(needed.get(call.kind, [])) - set(result["members"]):
            yield 5, f"{where}: {call.kind} returned without {result['missing']}"
        if not result["included"] or attempt.rank not in result["members"]:
            yield 6, f"{where}: a result that lacks this call's array"
        if not result["input_kept"]:
            yield 9, f"{where}: {call.kind} changed its input"

    def check_error(self, event: dict, attempt: Attempt | None) -> Iterator[Violation]:
        error, text = event["error"], f"{event['error']}: {event['text']}"
        self.counts[f"error {error}"] += 1
        if not self.is_expected(event, attempt):
            yield 10, f"{event.get('what', 'a call')} raised {text}"
        if attempt is None:
            return
        attempt.errors.append(error)
        call = attempt.call
        if not event["kept"] and self.owes_arrays(attempt, error):
            yield 9, f"{call.group} step {call.step}: the arrays changed, with {text}"
        room = event.get("no_room")
        if room and room["next_step"] != call.step:
            yield 35, f"{call.group} step {call.step} found no room, but used a step"
        due = self.nameable_steps(attempt, room)
        if error in STILL_BOUND | {"Incomplete"} and event["error_step"] not in due:
            yield 10, f"{call.group} step {call.step} is not named by {text}"
        if error in ("TooManyMissing", "NoQuorum", "Incomplete") and not event["ranks"]:
            yield 10, f"no rank is named by {text}"

    def nameable_steps(self, attempt: Attempt, room: dict | None) -> Container[int]:
        """A call that found no room names one of those that take it up."""
        return range(room["oldest"], attempt.call.step) if room else [attempt.call.step]

    def is_expected(self, event: dict, attempt: Attempt | None) -> bool:
        error = event["error"]
        lost = error == "GroupLost" and (attempt.call.group if attempt else "world") in self.lost
        return error in EXPECTED or lost or (error == "ConfigError" and self.twins_at(event["at"]))

    def is_evicted_twin(self, event: dict, attempt: Attempt) -> bool:
        """A process that wakes beside its replacement is refused wherever it happens to be."""
        _, rank, born = attempt.process.split("-")
        twins = [e for e in self.faults if e.get("kind") == "twin" and int(rank) in e["ranks"]]
        was_replaced = any(int(born) / 1e9 < twin["at"] < event["at"] for twin in twins)
        return event["error"] == "ConfigError" and was_replaced

    def owes_arrays(self, attempt: Attempt, error: str) -> bool:
        """Whether this error had to leave the call's arrays as they were."""
        return True

    def twins_at(self, moment: float) -> bool:
        """Whether two processes then claimed one rank, so that one of them had to be refused."""
        past = [e.get("kind", e["event"]) for e in self.faults if e["at"] <= moment]
        return "twin" in itertools.takewhile(lambda kind: kind != "whole", reversed(past))

    def check_step(self, attempts: list[Attempt]) -> Iterator[Violation]:
        done = [attempt for attempt in attempts if attempt.result]
        if not done:
            return
        call, members = done[0].call, done[0].result["members"]
        self.counts["steps"] += 1
        self.counts["steps that lack ranks"] += bool(done[0].result["missing"])
        if any("Incomplete" in attempt.errors for attempt in attempts):
            yield 1, "returned on some ranks, and was Incomplete on others"
        if any(attempt.result["members"] != members for attempt in done):
            yield 1, f"members differ: {set(tuple(it.result['missing']) for it in done)} missing"
            return
        if call.kind not in DIFFERING_BY_RANK and len({it.result["bits"] for it in done}) > 1:
            yield 1, f"bits differ: {Counter(it.result['bits'] for it in done)} in {call}"
            return
        if len(iterations := {it.iteration for it in done}) > 1:
            yield 27, f"answered calls of the iterations {sorted(iterations)}"
        choices = []
        for rank in members:
            own = [it for it in attempts if it.rank == rank and "Mismatch" not in it.errors]
            claimed = [it for it in own if it.result]
            # A call that was never answered may be in the sum.
            possible = claimed or [it for it in own if it.iteration in iterations]
            self.counts["contributions of the unanswered"] += not claimed
            self.counts["steps called twice by a member"] += len(own) > 1
            if len(claimed) > 1:
                yield 3, f"rank {rank} was told twice that it is included"
            if not possible:
                calls = [(it.process, it.errors, bool(it.result)) for it in own]
                yield 6, f"rank {rank} is a member, but none of its calls can be in it: {calls}"
                return
            choices.append([attempt.salt for attempt in possible])
        combinations = (dict(zip(members, c, strict=True)) for c in itertools.product(*choices))
        # Only a record that is already broken has many, and it must not hang the checker.
        if not any(self.explains(salts, done) for salts in itertools.islice(combinations, 1024)):
            yield 2, f"not the result of what {len(members)} members sent: {call}"

    def explains(self, salts: dict[int, int], done: list[Attempt]) -> bool:
        call = done[0].call
        ranks = self.groups[call.group]
        if call.kind == "broadcast" and call.root not in salts:
            return False
        if call.kind in EXCHANGES:
            return len(salts) == len(ranks) and all(
                digest(expected_by(it.rank, call, salts)) == it.result["values"] for it in done
            )
        whole = expected(call, salts, self.layouts[call.group])
        if call.kind != "reduce_scatter":
            return {digest_of_values(call, whole)} == {it.result["values"] for it in done}
        parts = np.split(whole, len(ranks))
        return all(digest_of_values(call, parts[it.rank]) == it.result["values"] for it in done)
