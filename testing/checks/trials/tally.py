"""A small job and its verifier, written from api.md alone. It shares nothing with the rest.

    python -m testing.checks.trials.tally run FOLDER  # as each rank, again after each crash
    python -m testing.checks.trials.tally verify FOLDER  # needs DRIFTSUM_MAX_MISSING

Replicas are pairs. In each attempt a rank draws a ticket and swaps it for its partner's. It then
sums, with the holders of its shard, an array that has both tickets in a place of its own, followed
by noise made from its ticket. So a sum itself says which attempts are in it, whatever the report
says. The state is the total of all committed sums.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import secrets
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import driftsum

LENGTH = 40_001
WAITS = {"Timeout", "TooManyMissing", "NoQuorum"}


def noise(ticket: int) -> np.ndarray:
    return np.random.PCG64(ticket).random_raw(LENGTH)


def digest(array: np.ndarray) -> str:
    return hashlib.sha256(array.tobytes()).hexdigest()[:16]


def run(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    file = (folder / f"{os.environ['DRIFTSUM_RANK']}-{time.time_ns()}.jsonl").open("wb", 0)

    def note(kind: str, **fields) -> None:
        file.write(json.dumps({"kind": kind, "at": time.time(), **fields}).encode() + b"\n")

    @contextlib.contextmanager
    def noting_errors():
        try:
            yield
        except Exception as error:
            note("error", name=type(error).__name__, text=str(error))
            if type(error).__name__ not in WAITS:
                raise

    comm = None
    while comm is None:
        with noting_errors():
            comm = driftsum.init(replica_size=2)
    rank, partner, size = comm.rank, comm.rank ^ 1, comm.world_size
    peers = comm.group(range(comm.shard, size, 2))
    array, total = comm.empty(size + LENGTH, np.uint64), np.zeros(LENGTH, np.uint64)
    comm.share_state(lambda: total, lambda state: np.copyto(total, state))

    def attempt() -> None:
        ticket = secrets.randbits(63) + 1

        def update() -> None:
            np.add(total, result[size:], out=total)
            note("applied", ticket=ticket, rank=rank, number=it.number, **seen)

        with comm.iteration(update) as it:
            note("drew", ticket=ticket, rank=rank, number=it.number, state=digest(total))
            other = np.zeros(1, np.uint64)
            comm.send_async(np.array([ticket], np.uint64), partner)
            comm.recv(other, partner)
            array[:size], array[size:] = 0, noise(ticket)
            array[rank], array[partner] = ticket, other[0]
            report = peers.all_reduce(array, borrow=bool(ticket % 2))
            result = report.result if ticket % 2 else array
            seen = {
                "tickets": result[:size].tolist(),
                "sum": digest(result[size:]),
                "members": list(it.members),
                "reported": [peers.ranks[member] for member in report.members],
            }
            note("voted", ticket=ticket)

    while True:
        with noting_errors():
            attempt()
        time.sleep(0.02)


def violations(events: list[dict], max_missing: int, counts: Counter) -> Iterator[str]:
    drawn = {it["ticket"]: it for it in events if it["kind"] == "drew"}
    voted = {it["ticket"] for it in events if it["kind"] == "voted"}
    attempts, commits = defaultdict(list), defaultdict(list)
    for event in events:
        counts[event.get("name", event["kind"])] += 1
        if event["kind"] == "drew":
            attempts[event["number"]].append(event)
        elif event["kind"] == "applied":
            commits[event["number"]].append(event)
        elif event["kind"] == "error" and event["name"] not in WAITS:
            yield f"{event['name']}: {event['text']}"
    if not commits:
        yield "nothing committed"
    totals = np.zeros((2, LENGTH), np.uint64)
    for number in range(max(attempts, default=-1) + 1):
        states = [digest(total) for total in totals]
        for it in attempts[number]:
            if it["state"] != states[it["rank"] % 2]:
                yield f"{number}: rank {it['rank']} entered with a wrong state"
        if not commits[number]:
            if number < max(attempts):
                yield f"{number} was skipped"
            return
        tickets = commits[number][0]["tickets"]
        members = [rank for rank, ticket in enumerate(tickets) if ticket]
        counts.update(commits=1, short=len(members) < len(tickets))
        if len(tickets) - len(members) > max_missing or any(r ^ 1 not in members for r in members):
            yield f"{number} committed with {members}"
        last = {it["rank"]: it["ticket"] for it in attempts[number]}
        sums = np.zeros_like(totals)
        for rank in members:
            if tickets[rank] not in voted or drawn[tickets[rank]]["number"] != number:
                yield f"{number} has an array of rank {rank} that did not vote for it"
            if tickets[rank] != last.get(rank):
                yield f"{number}: rank {rank}'s last attempt is not the one in the sum"
            sums[rank % 2] += noise(tickets[rank])
        totals += sums
        bits = [digest(it) for it in sums]
        if len({it["rank"] for it in commits[number]}) < len(commits[number]):
            yield f"{number} was applied twice by one rank"
        for it in commits[number]:
            rank = it["rank"]
            owed = {
                "ticket": tickets[rank],
                "tickets": tickets,
                "sum": bits[rank % 2],
                "members": members,
                "reported": [member for member in members if member % 2 == rank % 2],
            }
            if wrong := [name for name in owed if it[name] != owed[name]]:
                yield f"{number}: rank {rank} has the wrong {wrong}"


def read(folder: Path) -> list[dict]:
    """Each rank's events are in order. A line that a kill has cut short is left out."""
    paths = sorted(folder.glob("*.jsonl"))
    return [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]


def verify(folder: Path) -> bool:
    counts: Counter = Counter()
    found = list(violations(read(folder), int(os.environ["DRIFTSUM_MAX_MISSING"]), counts))
    print(f"{folder}: {len(found)} violations; {json.dumps(counts)}", *found[:20], sep="\n  ")
    return not found


if __name__ == "__main__":
    command, folder = sys.argv[1:]
    if command == "run":
        run(Path(folder))
    else:
        sys.exit(not verify(Path(folder)))
