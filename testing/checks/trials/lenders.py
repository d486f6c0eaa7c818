"""Sums that agents store straight into shared arrays, and lone sums of a few bytes.

    python -m testing.checks.trials.lenders FOLDER SEED

Buckets of over 1 MiB lie end to end in one shared buffer. Links are slow, so that most faults find
part of a result stored. Waits time out and bodies raise on purpose. A rank overwrites its buckets
as soon as it has them back, and after an error it watches them for seconds, for a late store.

With an odd seed the job is transactional. From seed 100, each call is tiny and alone instead.
"""

from __future__ import annotations

import contextlib
import random
import secrets
import sys
import time
from collections import deque
from collections.abc import Callable

import numpy as np

import driftsum
from testing.checks.faults.job import Fault
from testing.checks.trials import callers, trial
from testing.checks.trials.callers import LOSSES, WAITS
from testing.checks.trials.stepper import Stepper

BUCKETS, GUARD, SCRIBBLE, MBIT = 3, 5, 7, 200


def draw(seed: int) -> dict:
    rng = random.Random(f"lenders {seed}")
    sizes = rng.choice([[1, 1, 1, 1, 2], [1, 2, 1, 1, 1], [1] * 6, [2, 1, 3, 1, 1], [1] * 6 + [2]])
    ranks = iter(range(sum(sizes)))
    return {
        "layout": [[next(ranks) for _ in range(size)] for size in sizes],
        "rails": rng.choice([1, 2]),
        "max_missing": 0 if seed % 8 > 5 else 2 + 2 * (seed % 2),
        "transactional": seed % 2 == 1,
        "is_tiny": seed >= 100,
        "length": rng.choice([1, 100, 2000] if seed >= 100 else [131_101, 200_003, 400_009]),
    }


class JOB(trial.Trial):
    def start(self, host: int, ranks: list[int]) -> None:
        if ranks:
            self.narrow(host)
        super().start(host, ranks)

    def narrow(self, host: int) -> None:
        for rail in range(self.rails):
            self.machines[host].shape(rail, MBIT)

    def play(self, faults: list[Fault], delays: list[float]) -> None:
        super().play(faults, delays)
        for host in range(len(self.layout)):
            self.narrow(host)


class BadBatchError(Exception):
    pass


class Bucket:
    """One call in flight."""

    def __init__(self, rank: Lender, group: driftsum.Group, array: np.ndarray, ticket: int):
        size = rank.comm.world_size
        array[:size], array[size:] = 0, rank.pattern * ticket
        array[rank.comm.rank] = ticket
        self.array, self.ticket, self.held = array, ticket, array.copy()
        self.handle = group.all_reduce_async(array)


class Lender(Stepper):
    def __init__(self, job: dict, note: Callable):
        settings = {"replica_size": 2, "timeout": 60} if job["transactional"] else {"timeout": 3}
        super().__init__(note, job["length"], **settings)
        self.is_tiny, self.rng = job["is_tiny"], random.Random(secrets.randbits(64))
        self.watched: deque[np.ndarray] = deque(maxlen=2)
        self.allocate()

    def allocate(self) -> None:
        length = BUCKETS * (self.comm.world_size + len(self.pattern))
        self.buffer = self.comm.empty(length + 2 * GUARD, np.uint64)
        self.buffer[:] = SCRIBBLE
        self.arrays = np.split(self.buffer[GUARD:-GUARD], BUCKETS)

    def take_back(self, has_failed: bool) -> None:
        """Follows the end of all calls."""
        self.buffer[GUARD:-GUARD] = SCRIBBLE
        for part in (*self.watched, self.buffer[:GUARD], self.buffer[-GUARD:]):
            if (part != SCRIBBLE).any():
                self.note("wrong", text="an array that no call has was written to")
        if self.is_tiny:
            time.sleep(self.rng.choice([0, 0.004]))
        elif has_failed and self.rng.random() < 0.7:
            self.watched.append(self.buffer)
            self.allocate()
        elif not self.comm.is_shared(self.buffer):
            self.allocate()

    def check_held(self, bucket: Bucket, when: str) -> None:
        if not np.array_equal(bucket.array, bucket.held):
            self.note("wrong", text=f"an array had changed {when}")

    def finish(self, bucket: Bucket, is_hasty: bool) -> driftsum.Report:
        timeout = self.rng.uniform(1e-5, 0.001 if self.is_tiny else 0.08) if is_hasty else None
        while True:
            try:
                return bucket.handle.wait(timeout)
            except driftsum.Error as error:
                self.note("error", name=type(error).__name__)
                # After an abort, an array means nothing.
                if self.is_transactional and not isinstance(error, WAITS):
                    bucket.held[:] = bucket.array
                self.check_held(bucket, f"at {error!r}")
                if not isinstance(error, WAITS):
                    raise
            # Pages that are left alone might still follow the agent's.
            part = slice(self.rng.choice([0, len(bucket.array) // 2, None]))
            bucket.array[part] = bucket.held[part] = SCRIBBLE
            time.sleep(self.rng.uniform(0, 0.005 if self.is_tiny else 0.15))
            self.check_held(bucket, "between two waits")
            timeout = None

    def run_round(self) -> None:
        buckets, has_failed, first = {}, False, self.comm.step
        end = first + 1 if self.is_tiny else (first // BUCKETS + 1) * BUCKETS
        try:
            for step in range(first, end):
                self.note("drew", key=step, ticket=(ticket := secrets.randbits(56) + 1))
                buckets[step] = Bucket(self, self.comm, self.arrays[step % BUCKETS], ticket)
        except LOSSES:
            has_failed = True
        for bucket in buckets.values():
            try:
                report = self.finish(bucket, self.rng.random() < 0.08)
            except LOSSES:
                has_failed = True
                continue
            fields = {"members": list(report.members), "whole": not report.missing}
            tickets = self.tickets_in(bucket.array)
            bucket.array[:] = SCRIBBLE
            self.note("result", key=report.step, ticket=bucket.ticket, tickets=tickets, **fields)
        if has_failed:
            self.buffer[:] = SCRIBBLE
            self.persist(self.comm.rejoin)
            if (self.buffer != SCRIBBLE).any():
                self.note("wrong", text="a failed call's array was written to")
        self.take_back(has_failed)

    def run_attempt(self, groups: list[driftsum.Group], may_fail: bool) -> bool:
        def update() -> None:
            sums = [self.tickets_in(bucket.array) for bucket in buckets]
            tickets = sums[-1] or []
            for group, got in zip(groups, sums, strict=True):
                if got != [ticket * (at in group.ranks) for at, ticket in enumerate(tickets)]:
                    self.note("wrong", key=it.number, text=f"one attempt got the sums {sums}")
            self.state[0] = (int(self.state[0]) * 3 + sum(tickets)) % 2**64
            fields = {"members": list(it.members), "whole": not it.missing}
            self.note("result", key=it.number, ticket=ticket, tickets=sums[-1], **fields)

        ticket, buckets = secrets.randbits(56) + 1, []
        with contextlib.suppress(BadBatchError), self.comm.iteration(update) as it:
            self.note("drew", key=it.number, ticket=ticket, state=int(self.state[0]))
            for group, array in zip(groups, self.arrays, strict=True):
                buckets.append(Bucket(self, group, array, ticket))
                if self.is_tiny:
                    self.finish(buckets[-1], False)
            if may_fail and self.rng.random() < 0.02:
                time.sleep(self.rng.uniform(0, 0.002 if self.is_tiny else 0.1))
                self.note("error", name="bad batch")
                raise BadBatchError
            for bucket in [] if self.is_tiny else buckets:
                self.finish(bucket, may_fail and self.rng.random() < 0.03)
        self.take_back(not it.committed)
        return it.committed


def rank_main(job: dict, note: Callable) -> None:
    rank = Lender(job, note)
    while not job["transactional"]:
        rank.run_round()
    comm, has_committed = rank.comm, False
    inside = comm.group([2 * comm.replica, 2 * comm.replica + 1])
    groups = [inside, comm.group(range(comm.shard, comm.world_size, 2)), comm]
    while True:
        # Five aborts of one iteration would end the job.
        has_committed = rank.run_attempt(groups, may_fail=has_committed)


violations, FORGERIES = callers.violations, callers.FORGERIES

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.lenders"))
