"""Spoils a record that has passed, in each way that the verifier claims to notice."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from .history import Commit, History
from .job import Job
from .record import Event, fold
from .verify import violations

Forgery = tuple[str, str, list[Event]]  # What was done, the finding that is due, and the record.


def changed(events: list[Event], kind: str, field: str, spoil: Callable[[Any], Any]) -> list[Event]:
    at = next(at for at, it in enumerate(events) if it["event"] == kind and field in it)
    return [*events[:at], events[at] | {field: spoil(events[at][field])}, *events[at + 1 :]]


def rival(job: Job, events: list[Event], commit: Commit, at: float) -> list[Event]:
    """Adds new processes that commit the same iteration, rightly in every other respect."""
    tickets = [ticket and 2 * (rank + 1) for rank, ticket in enumerate(commit.tickets)]
    added = []
    for it in events:
        if it["event"] == "sent" and it["ticket"] in commit.tickets:
            rank = commit.tickets.index(it["ticket"])
            base = {"at": at, "process": f"rival-{rank}"}
            own = base | {"number": commit.number, "ticket": tickets[rank]}
            result = own | {"event": "commit", "tickets": tickets}
            result["members"] = [life.rank for life in commit.senders]
            added.append(base | {"event": "born", "rank": rank, "pid": 0, "host": 0, "run": 0})
            if job.replica_size:
                result["shares"] = tickets[rank % job.replica_size :: job.replica_size]
                result["state"] = [
                    fold(it["state"][0], tickets),
                    fold(it["state"][1], result["shares"]),
                ]
                added.append(base | {"event": "loaded", "state": it["state"]})
            added += [it | own, result]
    return sorted(events + added, key=lambda it: it["at"])


def forgeries(job: Job, events: list[Event]) -> Iterator[Forgery]:
    history = History(job, events)
    first, start = history.commits[0], history.notes["episode"][1]["at"]
    calm = [commit for commit in history.commits if commit.seen < start]

    yield "a damaged sum", "wrong sum", changed(events, "commit", "tickets", lambda _: None)
    twice = changed(
        events, "commit", "tickets", lambda old: [2 * it if it == max(old) else it for it in old]
    )
    yield "an array counted twice", "wrong sum", twice
    yield (
        "an unreported member",
        "wrong sum",
        changed(events, "commit", "members", lambda old: old[1:]),
    )
    send = history.sends[max(first.tickets)]
    later = [it | {"number": it["number"] + 1} if it is send else it for it in events]
    yield "another step's array", "wrong sum", later
    yield "a job that went back", "lost state", rival(job, events, first, start - 1e-5)
    if job.replica_size:
        mixed = changed(events, "commit", "shares", lambda old: [old[0] + 2, *old[1:]])
        yield "two attempts mixed", "wrong sum", mixed
        yield (
            "a wrong update",
            "wrong state",
            changed(events, "commit", "state", lambda old: [old[0], 1]),
        )
        if len(history.commits) > 1 and history.commits[1].before == first.after:
            yield "a split brain", "two runs", rival(job, events, first, first.sent + 1e-6)
        if any(it["event"] == "loaded" for it in events):
            yield (
                "another shard",
                "wrong state",
                changed(events, "loaded", "state", lambda old: [old[0], 1]),
            )
    if any(it["event"] == "finished" for it in events):
        yield "a second training", "ran again", rival(job, events, first, events[-1]["at"])
    if history.notes["left"]:
        yield "a false farewell", "wrong exit", changed(events, "left", "due", lambda _: [1])
    yield "a stall", "stuck", changed(events, "owed", "since", lambda _: start)
    note = {"at": start - 1e-6, "process": "faults"}
    victim = calm[-1].senders[0]
    rest = [it for it in events if it["event"] not in ("finished", "failed")]
    yield "a needless kill", "wrong kill", [*rest, note | {"event": "gone", "pid": victim.pid}]
    for code in (0, 1, 86) if job.launcher else ():
        yield (
            f"an early exit with {code}",
            "wrong exit",
            [*events, note | {"event": "exited", "host": 0, "code": code}],
        )


def unnoticed(job: Job, events: list[Event], counts: Counter[str]) -> Iterator[str]:
    for what, due, forged in forgeries(job, events):
        counts["forgeries"] += 1
        if not any(text.startswith(due) for text in violations(History(job, forged), Counter())):
            yield f"the verifier missed {what}"
