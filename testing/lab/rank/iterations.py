"""A rank of a transactional job: each step is an iteration, whose results go into a state."""

from __future__ import annotations

import time
import zlib
from collections.abc import Sequence
from typing import Any

import numpy as np

from . import data
from .data import Floats
from .libraries import Driftsum, Report
from .steps import STEPS, Rank


class PastTheEnd(Exception):
    """The rank was admitted by the last commit, so there is nothing left for it to do."""


class TransactionalRank(Rank):
    library: Driftsum

    def __init__(self, plan: dict[str, Any], rank: int, incarnation: int) -> None:
        super().__init__(plan, rank, incarnation)
        self.world = self.library.world
        first = rank - self.world.shard
        self.replica = self.world.group(range(first, first + self.world.replica_size))
        # The fold of all committed results, and other bytes that give the state its size.
        self.fold = np.zeros(data.PERIOD, np.uint32)
        self.pattern = data.block("normal", plan["seed"], 0, self.world.shard, 0, data.PERIOD)
        self.ballast = np.zeros(plan["state_bytes"] // 4, np.float32)
        if not self.world.joined_late:
            data.fill(self.ballast, self.pattern)
        self.world.share_state(lambda: (self.fold, self.ballast), self.load)
        if plan["followers"]:
            self.world.share_updates(self.results, self.replay)
        self.idle_since = time.monotonic()
        self.reports: Sequence[Report] = ()
        self.buffers: list[Floats] = []
        self.blocks: list[Floats] = []
        self.attempt: dict[str, Any] = {}

    def run(self) -> None:
        errors = self.library.driftsum
        while self.world.committed < self.read(STEPS):
            self.attempt = {"healed": False}
            try:
                self.iterate()
            except PastTheEnd:
                break
            except errors.Error as error:
                self.tell("stopped", at=time.monotonic(), **self.describe(error), intact=True)
                if not isinstance(error, errors.Timeout | errors.TooManyMissing | errors.NoQuorum):
                    break
                self.begin_afresh()
        self.library.close()

    def iterate(self) -> None:
        asked = time.monotonic()
        with self.world.iteration(self.update) as it:
            # The compute time doesn't run while the rank waits to enter.
            self.idle_since += time.monotonic() - asked
            if it.number >= self.read(STEPS):
                raise PastTheEnd
            called, returned = self.body(it.number)
            self.attempt["voted"] = time.monotonic()
        self.attempt.update(step=it.number, missing=it.missing)
        if not it.committed:
            self.tell("aborted", step=it.number)
            self.begin_afresh()
            return
        self.tell("returned", called=called, at=returned)
        self.tell("committed", **self.attempt, state=zlib.crc32(self.fold.data))
        self.idle_since = self.let_others_finish(it.number, self.attempt["at"])
        self.tell_answers(self.reports, self.buffers, self.blocks)
        self.reports = ()

    def body(self, step: int) -> tuple[float, float]:
        """Returns when the sums across replicas were called, and when they were all done."""
        first = step * self.buckets
        self.buffers, self.blocks, checksums = self.compute(first, self.idle_since)
        own = np.array([step, self.world.shard], np.int64)
        self.replica.all_reduce(own)
        size = self.world.replica_size
        assert list(own) == [step * size, sum(range(size))], f"{own} in iteration {step}"

        self.tell(
            "call", incarnation=self.incarnation, first=first, sent=checksums, at=time.monotonic()
        )
        called = time.monotonic()
        reports = self.library.all_reduce(self.buffers)
        returned = time.monotonic()
        # An attempt numbers its calls from 0.
        self.reports = [report._replace(step=first + report.step) for report in reports]
        return called, returned

    def update(self) -> None:
        self.attempt["at"] = time.monotonic()
        self.add_to_fold(self.results())

    def results(self) -> list[Floats]:
        """All of them, since a real update reads all of its gradients."""
        pairs = zip(self.reports, self.buffers, strict=True)
        return [buffer if report.result is None else report.result for report, buffer in pairs]

    def replay(self, results: list[Floats]) -> None:
        assert not any(map(data.stray, results)), "a wrong record"
        self.add_to_fold(results)
        # As after a load, its next step doesn't follow its last.
        self.incarnation += 1

    def add_to_fold(self, results: list[Floats]) -> None:
        for result in results:
            bits = result[: data.PERIOD]
            self.fold *= 3
            self.fold[: len(bits)] += bits.view(np.uint32)

    def load(self, state: tuple[Any, Floats]) -> None:
        size = len(self.ballast)
        self.fold, self.ballast = state
        assert len(self.ballast) == size and data.holds(self.ballast, self.pattern), "a wrong state"
        self.attempt["healed"] = True
        self.incarnation += 1

    def begin_afresh(self) -> None:
        """The next attempt has other data, so that a sum with any of this one's is caught."""
        self.incarnation += 1
        self.reports = ()
        self.idle_since = time.monotonic()
