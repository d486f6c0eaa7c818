"""The trainer, using all that api.md says of iterations. It takes the recorder's arguments.

It calls between iterations, leaves blocks without waiting, calls through groups that are bound to
old attempts, and fails in its body, `update`, `save` and `load`. If its folder has a `plan.json`,
that says when the job ends, and which batch fails every time.
"""

from __future__ import annotations

import argparse
import contextlib
import dataclasses
import json
import math
import time

import numpy as np

import driftsum
from testing.checks.workloads.families import workload
from testing.checks.workloads.recorder import FINAL, Log, Pending, main
from testing.checks.workloads.sharding import Mishap
from testing.checks.workloads.trainer import Trainer
from testing.checks.workloads.workload import Call, digest

UNLENT = {"barrier", "scatter", "message"}


class Failure(Exception):
    """An error of the program's own."""


class Borrower(Trainer):
    """Borrows some results, and keeps a few of them through whatever happens next."""

    def __init__(self, comm, log: Log, options: argparse.Namespace):
        super().__init__(comm, log, options)
        self.loans: list[tuple[np.ndarray, str]] = []

    def prepare(self, call: Call, slot: int) -> Pending:
        pending = super().prepare(call, slot)
        is_root = self.groups[call.group].rank == call.root
        may_borrow = is_root if call.kind == "gather" else call.kind not in UNLENT
        pending.borrows = may_borrow and self.rng.random() < 0.3
        return pending

    def attempt(self, pending: Pending, wait) -> str:
        bits = super().attempt(pending, wait)
        if pending.borrows:
            if pending.out.flags.writeable or pending.out.dtype != pending.array.dtype:
                self.log("bad loan", what="is writable, or of another type")
            self.loans.append((pending.out.view(), bits))
        if len(self.loans) > 6:
            loan, then = self.loans.pop(self.rng.choice([0] + [-2] * 20))
            if digest(loan) != then:
                self.log("bad loan", what="has changed")
        return bits

    def failed(self, pending: Pending, error: driftsum.Error) -> None:
        self.log.error("error", error, salt=pending.salt, kept=pending.contents() == pending.before)


class Transactor(Borrower):
    def __init__(self, comm, log: Log, options: argparse.Namespace):
        super().__init__(comm, log, options)
        path = options.folder / "plan.json"
        self.plan = json.loads(path.read_text()) if path.exists() else {}
        self.it = self.bound = None
        self.unwaited: list[Pending] = []

    def run(self, until: float) -> None:
        self.make_groups()
        self.stamp()
        self.comm.share_state(self.offer, self.load)
        try:
            self.between("start", late=self.comm.joined_late)
            while self.comm.committed < self.plan.get("iterations", math.inf):
                if time.time() > until:
                    return
                self.iterate()
        except FINAL:
            # Its agent must stay, to tell those who come later.
            self.log("stopped")
            time.sleep(max(0, until - time.time()))
            return
        self.log("finished", iteration=self.iteration, chain=self.chain)
        self.log.timed("close", self.comm.close)
        self.log("closed")

    def transact(self) -> None:
        self.it = None
        try:
            super().transact()
        except Failure:
            self.log("unwound")
            return
        if self.it.committed:
            self.between("commit", missing=list(self.it.missing))
        elif self.rng.random() < 0.3:
            self.between("abort")

    def between(self, after: str, **fields) -> None:
        calls = self.work.between(self.comm.committed)
        self.log("between", after=after, known=self.comm.committed, **fields)
        made, self.made, blocking = self.made, [], self.rng.random() < 0.5
        for slot, call in enumerate(it for it in calls if it.group in self.groups):
            pending = self.prepare(call, slot)
            with contextlib.suppress(driftsum.Error):
                self.finish(pending, self.method(pending, "")) if blocking else self.submit(pending)
        while self.pending:
            pending = self.pending.pop(0)
            with contextlib.suppress(driftsum.Error):
                self.finish(pending, pending.handle.wait)
        self.made = made

    def body(self, it, results: dict[Call, str]) -> None:
        self.it, self.unwaited = it, []
        super().body(it, results)

    def compute(self) -> None:
        if self.bound and self.rng.random() < 0.1:
            try:
                self.bound.all_reduce(np.ones(self.rng.choice([1, 1 << 15]), np.float32))
                self.log("late call", outcome="a result")
            except driftsum.Error as error:
                self.log("late call", outcome=type(error).__name__)
        groups = [group for name, group in self.groups.items() if not name.startswith("line")]
        self.bound = self.it.bind(self.rng.choice(groups))
        super().compute()

    def mishap(self) -> str | None:
        number, rank = self.it.number, self.comm.rank
        mishap = self.work.mishap(number)
        # Later batches fail too, since the first may commit while this rank is out.
        if number >= self.plan.get("bad_batch", math.inf) and rank in self.plan["bad_ranks"]:
            mishap = Mishap("raise", rank, 1000)
        is_due = mishap and mishap.rank == rank and self.attempts.count(number) <= mishap.times
        return mishap.kind if is_due else None

    def make_calls(self, calls: list[Call]) -> list[str]:
        mishap = self.mishap()
        if mishap == "raise":
            some = calls[: self.rng.randint(0, len(calls))]
            self.rng.choice([self.submit_all, super().make_calls])(some)
            raise Failure
        if mishap == "mismatch" and len(self.it.replicas) > 1:
            calls = self.with_one_wrong(calls)
        try:
            if self.rng.random() < 0.2:
                self.submit_all(calls)
                self.unwaited = list(self.pending)
            else:
                return super().make_calls(calls)
        except driftsum.Mismatch:
            # The block must notice, though the program goes on as if all were well.
            self.log("mishap", kind="swallowed")
        return [""] * len(calls)

    def submit_all(self, calls: list[Call]) -> None:
        for slot, call in enumerate(calls):
            self.submit(self.prepare(call, slot))

    def with_one_wrong(self, calls: list[Call]) -> list[Call]:
        self.log("mishap", kind="mismatch", number=self.it.number)
        sums = [it for it in calls if it.group.startswith("peers") and it.kind == "all_reduce"]
        wrong = self.rng.choice(sums)
        return [dataclasses.replace(it, size=it.size + (it is wrong)) for it in calls]

    def update(self, attempt: int, it, results: dict[Call, str]) -> None:
        for pending in self.unwaited:
            is_done, contents = pending.handle.done(), pending.contents()
            results[pending.call] = self.attempt(pending, pending.handle.wait)
            if not is_done or (pending.contents() != contents and not pending.borrows):
                self.log("touched", what="a call that `update` had found unfinished")
        super().update(attempt, it, results)
        # While a replica is out, this rank's might be the last copy.
        if self.mishap() == "update" and not it.missing:
            self.spoil("update")

    def save(self) -> dict:
        if self.rng.random() < self.work.mishap_chance:
            self.log("mishap", kind="save")
            raise Failure
        return super().save()

    def load(self, state: dict) -> None:
        super().load(state)
        if self.rng.random() < self.work.mishap_chance:
            self.spoil("load")

    def spoil(self, where: str) -> None:
        self.chain = f"spoilt in {where}"
        self.log("mishap", kind=where)
        self.log("gave up")
        raise Failure


class Subgrouper(Borrower):
    """For a plain job. It calls a subgroup until it is told that this has no more use."""

    def run(self, until: float) -> None:
        self.log("began", late=self.comm.joined_late)
        self.useless: set[str] = set()
        super().run(until)

    def make_steps(self) -> None:
        self.compute()
        calls = [it for it in self.work.calls(self.iteration) if it.group in self.groups]
        calls = [it for it in calls if it.group != "world" or it.step >= self.first_step]
        blocking = self.rng.random() < self.work.blocking_chance
        for slot, call in enumerate(calls):
            if call.group not in self.useless:
                pending = self.prepare(call, slot)
                with self.noting_the_end(call.group):
                    method = self.method(pending, "")
                    self.finish(pending, method) if blocking else self.submit(pending)
        while self.pending:
            self.note_overtaking()
            pending = self.pending.pop(0)
            with self.noting_the_end(pending.call.group):
                self.finish(pending, pending.handle.wait)
        self.iteration += 1

    @contextlib.contextmanager
    def noting_the_end(self, group: str):
        try:
            yield
        except (driftsum.ConfigError, driftsum.GroupLost):
            if group == "world":
                raise
            self.useless.add(group)


def program(comm, log: Log, options: argparse.Namespace) -> Trainer:
    is_plain = not workload(options.seed, comm.world_size, 1).replica_size
    return (Subgrouper if is_plain else Transactor)(comm, log, options)


if __name__ == "__main__":
    main(program)
