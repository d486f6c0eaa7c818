"""Callers that time out, drop handles, fork, hang, abort and close, and use up groups and tags.

    python -m testing.checks.trials.callers FOLDER SEED

By the seed's remainder by 3, the job is transactional, plain, or plain with nobody lost. From seed
1000 its calls have up to 48 MB, at the machine's full speed.

An array has its rank's random ticket in a place of its own, followed by that ticket times a fixed
pattern. So a sum says which calls are in it, and every element can be checked against that.
"""

from __future__ import annotations

import contextlib
import os
import random
import secrets
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

import numpy as np

import driftsum
from testing.checks.faults.job import PATIENCE, TIMEOUT
from testing.checks.trials import trial

WAITS = (driftsum.Timeout, driftsum.TooManyMissing, driftsum.NoQuorum)
LOSSES = (driftsum.FellBehind, driftsum.AgentLost)
FRESH = 24  # New groups, and new tags, in each iteration.


def draw(seed: int) -> dict:
    rng, is_large = random.Random(seed), seed >= 1000
    ranks = list(range(2 * (5 if is_large else rng.choice([5, 7]))))
    # With an odd seed, each replica lies on two hosts.
    ranks = ranks[seed % 2 :] + ranks[: seed % 2]
    return {
        "layout": [sorted(ranks[at : at + 2]) for at in range(0, len(ranks), 2)],
        "rails": rng.choice([1, 2, 4]),
        "max_missing": 0 if seed % 3 == 2 else rng.choice([2, 4]),
        "transactional": seed % 3 == 0,
        "nobody_dies": seed % 3 == 2,
        "lengths": [1 << 20, 3_000_001, 6 << 20] if is_large else [0, 100, 9_001, 200_003],
    }


class Call:
    """An `all_reduce` in flight. Its `key` is the same on all ranks that make the same call."""

    def __init__(self, caller: Caller, group, key: int, ticket: int, length: int):
        self.caller, self.key, self.ticket = caller, key, ticket
        self.pattern = caller.pattern[key % 64 :][:length]
        size, is_shared = caller.size + length, caller.rng.random() < 0.6
        self.array = caller.comm.empty(size, np.uint64) if is_shared else np.empty(size, np.uint64)
        self.array[: caller.size] = 0
        self.array[caller.rank] = ticket
        np.multiply(self.pattern, np.uint64(ticket), out=self.array[caller.size :])
        self.borrows, self.is_scribbled = caller.rng.random() < 0.2, False
        self.handle = group.all_reduce_async(self.array, borrow=self.borrows)

    def tickets_in(self, array: np.ndarray) -> list[int] | None:
        """None if the elements are not the sum of those tickets' arrays."""
        tickets, rest = array[: self.caller.size], array[self.caller.size :]
        return tickets.tolist() if np.array_equal(rest, self.pattern * tickets.sum()) else None

    def check_unchanged(self, error: Exception) -> None:
        own = [self.ticket * (rank == self.caller.rank) for rank in range(self.caller.size)]
        if (self.array != 7).any() if self.is_scribbled else self.tickets_in(self.array) != own:
            self.caller.note("wrong", key=self.key, text=f"the array changed, and then {error!r}")

    def fork_and_scribble(self) -> None:
        self.caller.note("forked")
        if not (child := os.fork()):
            self.array[:] = 9
            with contextlib.suppress(driftsum.Closed):
                self.caller.comm.barrier()
            os._exit(0)
        os.waitpid(child, 0)

    def finish(self) -> tuple[list[int] | None, driftsum.Report]:
        rng, is_plain = self.caller.rng, not self.caller.job["transactional"]
        if rng.random() < 0.003:
            self.fork_and_scribble()
        timeout = rng.choice([None] * 4 + [0.0001, 0.005]) if is_plain else None
        while True:
            try:
                report = self.handle.wait(timeout)
                return self.tickets_in(report.result if self.borrows else self.array), report
            except driftsum.Error as error:
                if is_plain:
                    self.check_unchanged(error)
                if not is_plain or not isinstance(error, WAITS):
                    raise
                self.caller.note("error", name=type(error).__name__)
                self.array[:], self.is_scribbled, timeout = 7, True, None
                time.sleep(0.002)


class Caller:
    def __init__(self, job: dict, note: Callable):
        self.job, self.note, self.rng = job, note, random.Random(secrets.randbits(64))
        self.pattern = np.random.PCG64(0).random_raw(max(job["lengths"]) + 64) | np.uint64(1)
        settings = {"replica_size": 2, "timeout": 60} if job["transactional"] else {}
        self.comm = self.persist(lambda: driftsum.init(**{"timeout": TIMEOUT} | settings))
        self.rank, self.size = self.comm.rank, self.comm.world_size
        self.next_whim = time.time() + self.rng.uniform(2, 10)

    def persist(self, action: Callable):
        while True:
            try:
                return action()
            except (*WAITS, driftsum.AgentLost) as error:
                self.note("error", name=type(error).__name__)
                time.sleep(0.05)

    def length(self, key: int) -> int:
        return random.Random(key).choice(self.job["lengths"])

    def whim(self) -> str | None:
        """Now and then, rank 0 or 1 leaves with calls in flight, perhaps after hanging."""
        if self.rank > 1 or self.job["nobody_dies"] or time.time() < self.next_whim:
            return None
        self.next_whim = time.time() + self.rng.uniform(5, 15)
        self.note("whim", name=(whim := self.rng.choice(["hang", "abort", "close"])))
        if whim == "hang":
            # Nobody will send this, so the rank can only leave afterwards.
            with contextlib.suppress(driftsum.Error):
                posted = self.comm.recv_async(np.zeros(1), self.rank ^ 1, tag=2**30)
                time.sleep(PATIENCE * 2)
                self.note("woke", name="dropped while hung" if posted.done() else "kept while hung")
        self.comm.close() if whim == "close" else self.comm.abort()
        return whim

    def swap(self, ticket: int, number: int) -> list:
        """Sends the partner `ticket` under new tags, and under some that have long been idle."""
        tags = [1000 + number * FRESH + at for at in range(FRESH)] + [number % 200, 999]
        inbox, handles = np.zeros((len(tags), 3), np.uint64), []
        for row, tag in zip(inbox, tags, strict=True):
            message = np.array([ticket, number, tag], np.uint64)
            handles.append(self.comm.send_async(message, self.rank ^ 1, tag=tag))
            handles.append(self.comm.recv_async(row, self.rank ^ 1, tag=tag))
        for handle in handles:
            handle.wait() if self.job["transactional"] else self.persist(handle.wait)
        if inbox[:, 1:].tolist() != [[number, tag] for tag in tags]:
            self.note("wrong", key=number, text=f"received {inbox.tolist()}")
        return sorted(set(inbox[:, 0].tolist()))

    def start(self, group, key: int, length: int) -> Call:
        self.note("drew", key=key, ticket=(ticket := secrets.randbits(56) + 1))
        return Call(self, group, key, ticket, length)

    def finish(self, call: Call, step: int | None = None) -> None:
        tickets, report = call.finish()
        if step not in (None, report.step):
            self.note("wrong", key=step, text=f"the report is that of step {report.step}")
        fields = {"tickets": tickets, "members": list(report.members), "whole": not report.missing}
        self.note("result", key=call.key, ticket=call.ticket, **fields)

    def run_plain(self) -> None:
        while True:
            first, calls = self.comm.step, []
            try:
                # Every batch ends at a multiple of three, wherever this rank has come in.
                for step in range(first, first // 3 * 3 + 3):
                    calls.append(self.start(self.comm, step, self.length(step)))
                has_left = self.whim()
                while calls:
                    call = calls.pop(0)
                    try:
                        self.finish(call, call.key)
                    except (driftsum.Closed, *LOSSES) as error:
                        # A rank that has left may have been dropped first, and can't rejoin.
                        if not has_left:
                            raise
                        self.note("error", name=type(error).__name__)
                if has_left:
                    return
            except LOSSES as error:
                self.note("error", name=type(error).__name__)
                self.persist(self.comm.rejoin)
            if self.job["nobody_dies"]:
                self.use_up_groups(first // 3)

    def use_up_groups(self, number: int) -> None:
        keys = [2**40 + number * FRESH + at for at in range(FRESH)]
        groups = [self.comm.group(range(self.size), name=f"{key % 5}") for key in keys]
        for call in [self.start(*pair, 10) for pair in zip(groups, keys, strict=True)]:
            self.finish(call)
        if self.swap(self.rank, number) != [self.rank ^ 1]:
            self.note("wrong", key=number, text="a message came from another rank")

    def run_transactional(self) -> None:
        state, made = np.zeros(1, np.uint64), {}
        self.comm.share_state(lambda: state, lambda saved: np.copyto(state, saved))

        def attempt() -> bool:
            def update() -> None:
                state[:] = state * np.uint64(3) + np.array(seen["tickets"], np.uint64).sum()
                self.note("result", key=it.number, ticket=ticket, whole=not it.missing, **seen)

            ticket, has_left = secrets.randbits(56) + 1, None
            try:
                with self.comm.iteration(update) as it:
                    number = it.number
                    self.note("drew", key=number, ticket=ticket, state=int(state[0]))
                    if number not in made:
                        made.clear()
                        names = [f"{number}.{at}" for at in range(FRESH)]
                        made[number] = [self.comm.group(range(self.size), name=n) for n in names]
                    keys = range(number * 3, number * 3 + 3)
                    calls = [Call(self, self.comm, key, ticket, self.length(key)) for key in keys]
                    calls += [Call(self, g, at, ticket, 10) for at, g in enumerate(made[number])]
                    has_left = self.whim()
                    sums = [call.finish()[0] for call in calls]
                    if None in sums or any(other != sums[0] for other in sums):
                        self.note("wrong", key=number, text=f"one attempt got the sums {sums}")
                    seen = {"tickets": sums[0], "members": list(it.members)}
                    seen["received"] = self.swap(ticket, number)
            except driftsum.Closed:
                if not has_left:
                    raise
            return not has_left

        while self.persist(attempt):
            pass


def rank_main(job: dict, note: Callable) -> None:
    caller = Caller(job, note)
    caller.run_transactional() if job["transactional"] else caller.run_plain()


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    drawn = {it["ticket"]: it for it in events if it["event"] == "drew"}
    results, last = defaultdict(list), {}
    for it in events:
        if it["event"] == "result":
            results[it["key"]].append(it)
            place = (it["process"], it["key"] >> 40)
            if it["key"] <= last.get(place, -1):
                yield f"{it['process']} went back to {it['key']}"
            last[place] = it["key"]
    counts["steps"] = len(results)
    for key, got in results.items():
        tickets = got[0]["tickets"]
        if tickets is None or any(it["tickets"] != tickets for it in got):
            yield f"{key}: wrong or different sums: {[(it['rank'], it['tickets']) for it in got]}"
            continue
        members = [rank for rank, ticket in enumerate(tickets) if ticket]
        if len(tickets) - len(members) > job["max_missing"]:
            yield f"{key} has only {members}"
        for rank in members:
            source = drawn.get(tickets[rank], {})
            if (source.get("rank"), source.get("key")) != (rank, key):
                yield f"{key} has, for rank {rank}, the array of {source}"
        for it in got:
            if it["members"] != members or it["ticket"] != tickets[it["rank"]]:
                yield f"{key}: the sum has {tickets}, but {it}"
            if "received" in it and it["received"] != [tickets[it["rank"] ^ 1]]:
                yield f"{key}: rank {it['rank']} received another attempt's message"
    if job["transactional"]:
        states = [0]
        while got := results.get(len(states) - 1):
            states.append((states[-1] * 3 + sum(got[0]["tickets"] or [])) % 2**64)
        for it in drawn.values():
            if states[it["key"] : it["key"] + 1] != [it["state"]]:
                yield f"{it['key']}: rank {it['rank']} entered with a wrong state"


FORGERIES = [
    ("result", "tickets", lambda tickets: [tickets[0] + 1, *tickets[1:]]),
    ("result", "tickets", lambda _: None),
    ("result", "members", lambda members: members[1:]),
    ("result", "key", lambda key: key + 1),
    ("result", "received", lambda _: [1]),
    ("drew", "key", lambda key: key + 1),
    ("drew", "state", lambda state: state + 1),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.callers"))
