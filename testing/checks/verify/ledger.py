"""Tests the record of a transactional job, where the step of the promises is the iteration."""

from __future__ import annotations

import itertools
from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field

from testing.checks.verify.aborts import failed_saves, needless_aborts
from testing.checks.verify.drops import replica_size
from testing.checks.verify.losses import Record
from testing.checks.verify.steps import STILL_BOUND, Attempt, Checker, Violation

OF_CALLS = STILL_BOUND | {"Aborted", "AgentLost", "KeyboardInterrupt"}
MOST_ABORTS = 5


@dataclass(eq=False)
class Block:
    """One process's pass through an `iteration` block."""

    process: str
    rank: int
    entered: dict
    calls: list[Attempt] = field(default_factory=list)
    voted: bool = False
    raised: bool = False
    applied: dict | None = None
    # Whether this was the process's last try at its iteration.
    is_last: bool = True

    @property
    def number(self) -> int:
        return self.entered["number"]

    @property
    def members(self) -> list[int]:
        return self.entered["members"]


class Ledger(Checker):
    def __init__(self, record: Record):
        super().__init__(record)
        self.size = replica_size(record)
        self.blocks: dict[str, list[Block]] = defaultdict(list)
        self.block_of: dict[int, Block] = {}
        self.tries: dict[int, list[Block]] = defaultdict(list)
        self.commits: dict[int, list[Block]] = {}
        self.chains: dict[tuple[int, int], str] = {}
        self.final_errors: list[tuple[str, dict]] = []
        self.closers = {
            name for name, es in self.processes.items() if any(e["event"] == "closed" for e in es)
        }

    def lost_groups(self) -> dict[str, float]:
        """The job ends if `save` happens to fail in five attempts at one iteration."""
        events = [event for events in self.processes.values() for event in events]
        ends = [event["at"] for event in events if event.get("error") == "TooManyAborts"]
        last = max((e["iteration"] for e in events if e["event"] == "applied"), default=0)
        if not ends or failed_saves(self.record, last) < MOST_ABORTS:
            return {}
        self.counts["ended early by failed saves"] = 1
        return {"iterations": min(ends)}

    def check_process(self, name: str, events: list[dict]) -> Iterator[Violation]:
        rank, blocks = int(name.split("-")[1]), self.blocks[name]
        for event in events:
            kind = event["event"]
            if kind in ("entered", "applied", "loaded"):
                yield from self.check_state(rank % self.size, event)
            if kind == "entered":
                yield from self.check_entry(Block(name, rank, event))
            elif kind == "call":
                self.block_of[event["salt"]] = blocks[-1]
            elif kind in ("voted", "raised"):
                setattr(blocks[-1], kind, True)
            elif kind == "applied":
                block = blocks[event["attempt"]]
                if block.applied or not block.voted or block is not blocks[-1]:
                    yield 33, f"update ran for iteration {block.number}, which wasn't due"
                block.applied = event
                self.commits.setdefault(block.number, []).append(block)
            elif kind == "left":
                applied, number = bool(blocks[-1].applied), blocks[-1].number
                if (event["committed"], event["known"]) != (applied, number + applied):
                    yield 33, f"iteration {number}: update ran: {applied}, but it says {event}"
            elif kind == "refused" and event["error"] in ("Closed", "TooManyAborts"):
                self.final_errors.append((name, event))
        yield from super().check_process(name, events)

    def check_state(self, shard: int, event: dict) -> Iterator[Violation]:
        """A state's hash covers the previous hash and the results, so all ranks' must agree."""
        self.counts["states loaded"] += event["event"] == "loaded"
        chain = self.chains.setdefault((shard, event["iteration"]), event["chain"])
        if chain != event["chain"] or not event.get("intact", True):
            yield 13, f"{event['event']} at iteration {event['iteration']} differs from the others'"

    def check_entry(self, block: Block) -> Iterator[Violation]:
        event, earlier = block.entered, self.blocks[block.process]
        where = f"iteration {block.number}"
        if event["iteration"] != block.number:
            yield 13, f"{where} began with the state of iteration {event['iteration']}"
        if earlier and block.number < earlier[-1].number + bool(earlier[-1].applied):
            yield 4, f"{where} began after iteration {earlier[-1].number}"
        if earlier and block.number == earlier[-1].number:
            earlier[-1].is_last = False
        present = [r for r in self.groups["world"] if r // self.size in event["replicas"]]
        absent = [r for r in self.groups["world"] if r not in present]
        if (block.members, event["missing"]) != (present, absent) or block.rank not in present:
            yield 3, f"{where}: not whole replicas, with this rank's among them: {event}"
        if len(event["missing"]) > self.job["max_missing"]:
            yield 5, f"{where} lacks {event['missing']}"
        earlier.append(block)
        self.tries[block.number].append(block)

    def check_call(self, attempt: Attempt, event: dict) -> Iterator[Violation]:
        block, call = self.block_of[attempt.salt], attempt.call
        block.calls.append(attempt)
        self.steps[block.number, call.group, call.step].append(attempt)
        if block.applied and event["next_step"] != call.step:
            yield 4, f"at step {event['next_step']} of {call.group}, not {call.step}"

    def check_result(self, attempt: Attempt, last_handed: int) -> Iterator[Violation]:
        yield from super().check_result(attempt, last_handed)
        block, call = self.block_of[attempt.salt], attempt.call
        ranks = [rank for rank in self.groups[call.group] if rank in block.members]
        if [self.groups[call.group][index] for index in attempt.result["members"]] != ranks:
            yield 27, f"iteration {block.number} is of {block.members}, but not {attempt.result}"

    def nameable_steps(self, attempt: Attempt, room: dict | None) -> Container[int]:
        return [self.block_of[attempt.salt].number]

    def is_expected(self, event: dict, attempt: Attempt | None) -> bool:
        if attempt:
            closed = event["error"] == "Closed" and attempt.process in self.closers
            return closed or event["error"] in OF_CALLS or self.is_evicted_twin(event, attempt)
        if event["what"] == "init":
            return super().is_expected(event, attempt)
        twin = event["error"] == "ConfigError" and self.twins_at(event["at"])
        # The last two are judged by `check_ends`.
        return twin or event["error"] in STILL_BOUND | {"Closed", "TooManyAborts"}

    def owes_arrays(self, attempt: Attempt, error: str) -> bool:
        return bool(self.block_of[attempt.salt].applied)

    def check_steps(self) -> Iterator[Violation]:
        voters: set[Block] = set()
        for number in sorted(self.tries):
            for promise, text in self.check_iteration(number, voters):
                yield promise, f"iteration {number}: {text}"
        for (number, group, step), attempts in sorted(self.steps.items()):
            final = [it for it in attempts if self.block_of[it.salt] in voters]
            # Of a rank's several processes, it isn't known which one's vote counted.
            sure = [it if self.block_of[it.salt].applied else it.unanswered() for it in final]
            found = itertools.chain(self.check_step(sure), self.check_provisional(attempts))
            for promise, text in found:
                yield promise, f"iteration {number}, {group} step {step}: {text}"
        yield from self.check_ends(voters)
        # Without a state to load, no record shows that a rank was dropped and came back.
        if self.work.shares_state:
            yield from ((41, text) for text in needless_aborts(self.record))

    def check_iteration(self, number: int, voters: set[Block]) -> Iterator[Violation]:
        """Adds to `voters` the attempts of which its commit may consist."""
        tries, applied = self.tries[number], self.commits.get(number, [])
        self.counts["attempts that ranks saw aborted"] += sum(not it.is_last for it in tries)
        if not applied:
            if number + 1 in self.tries:
                yield 29, "nobody applied it, but the next one began"
            return
        if number and number - 1 not in self.commits:
            yield 29, "it committed, but the one before did not"
        members = applied[0].members
        self.counts["commits"] += 1
        self.counts["commits that lack ranks"] += bool(applied[0].entered["missing"])
        if any(block.members != members for block in applied):
            yield 1, f"it committed with different members: {[it.members for it in applied]}"
        for rank in members:
            own = [it for it in tries if it.rank == rank and it.members == members and it.is_last]
            told = [block for block in applied if block.rank == rank]
            # A rank that is lost after its vote never hears of the commit.
            possible = told or [block for block in own if block.voted]
            self.counts["votes of the unanswered"] += not told
            if len(told) > 1:
                yield 3, f"rank {rank} applied it twice"
            if not possible:
                yield 33, f"it committed, but rank {rank} never voted, or tried it again"
            voters.update(possible)
        for block in applied:
            if failed := [it for it in block.calls if not it.result]:
                yield 33, f"it committed, though {failed[0]} has no result"

    def check_provisional(self, attempts: list[Attempt]) -> Iterator[Violation]:
        """No attempt has a name, so this looks for one call of each member that fit together."""
        done = [it for it in attempts if it.result and not self.block_of[it.salt].applied]
        explained: set[int] = set()
        for attempt in done:
            self.counts["provisional results"] += 1
            if attempt.salt in explained:
                continue
            for calls in itertools.islice(self.combinations(attempt, attempts), 1024):
                salts = {it.rank: it.salt for it in calls}
                if self.explains(salts, [it for it in calls if it.result]):
                    explained.update(salts.values())
                    break
            else:
                yield 14, f"{attempt.process} got a result of no one attempt: {attempt.call}"
                return

    def combinations(self, own: Attempt, attempts: list[Attempt]) -> Iterator[tuple[Attempt, ...]]:
        """The likely ones first: each member's last call as of some moment."""

        def began(attempt: Attempt) -> float:
            return self.block_of[attempt.salt].entered["at"]

        members = self.block_of[own.salt].members
        alike = sorted(
            (it for it in attempts if self.block_of[it.salt].members == members), key=began
        )
        choices = [
            [own] if rank == own.rank else [it for it in alike if it.rank == rank]
            for rank in own.result["members"]
        ]
        if own.rank not in own.result["members"] or not all(choices):
            return
        for moment in [began(it) for it in alike if began(it) >= began(own)]:
            earlier = [[it for it in calls if began(it) <= moment] for calls in choices]
            if all(earlier):
                yield tuple(calls[-1] for calls in earlier)
        yield from itertools.product(*choices)

    def check_ends(self, voters: set[Block]) -> Iterator[Violation]:
        aborts = [sum(block.raised for block in tries) for tries in self.tries.values()]
        ended_well = {"TooManyAborts": max(aborts, default=0) >= MOST_ABORTS or bool(self.lost)}
        for name, event in self.final_errors:
            # The job has finished only if some rank of its last commit has closed.
            last = self.commits.get(max(self.commits, default=0), [])
            ranks = {int(it.split("-")[1]) for it in self.closers}
            ended_well["Closed"] = any(ranks.intersection(block.members) for block in last)
            if not ended_well[event["error"]]:
                yield 10, f"{name}: {event['what']} raised {event['error']}: {event['text']}"
        stayers = {name for e in self.faults if e["event"] == "stayed" for name in e["processes"]}
        told = {name for name, _ in self.final_errors}
        for block in voters:
            is_last = block is self.blocks[block.process][-1]
            if block.process in stayers - told and is_last and not block.applied:
                yield 30, f"{block.process} never heard that iteration {block.number} committed"
