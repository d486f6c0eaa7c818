"""The rank program: makes the workload's calls, and writes down what it sent and got.

It judges nothing and knows of no fault. Its settings are the usual DRIFTSUM_* variables.
"""

from __future__ import annotations

import argparse
import contextlib
import dataclasses
import json
import os
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import driftsum
from testing.checks.workloads import exchanges
from testing.checks.workloads.families import workload
from testing.checks.workloads.workload import (
    DIFFERING_BY_RANK,
    EXCHANGES,
    NEEDING_ALL,
    Call,
    digest,
    digest_of_values,
    period,
    repeat,
    storage,
)

STILL_BOUND = (driftsum.Timeout, driftsum.TooManyMissing, driftsum.NoQuorum)
# After these the remedy is a new job, and a record is of one run.
FINAL = (driftsum.GroupLost, driftsum.Closed, driftsum.StateLost, driftsum.TooManyAborts)
TICK_SECONDS = 0.25
# One word in each page of the state says which iteration and shard it is of, so a torn one shows.
PAGE = 512


class Log:
    """One file for each process. Nothing is buffered, so a SIGKILL loses nothing."""

    def __init__(self, folder: Path):
        folder.mkdir(parents=True, exist_ok=True)
        name = f"rank-{os.environ['DRIFTSUM_RANK']}-{time.time_ns()}.jsonl"
        self._file = (folder / name).open("wb", buffering=0)
        self._waiting: list | None = None
        threading.Thread(target=self._watch, daemon=True).start()

    def __call__(self, event: str, **fields) -> None:
        self._file.write(json.dumps({"event": event, "at": time.time(), **fields}).encode() + b"\n")

    def error(self, event: str, error: driftsum.Error, **fields) -> None:
        ranks = list(error.ranks or [])
        name, text = type(error).__name__, str(error)
        self(event, error=name, text=text, error_step=error.step, ranks=ranks, **fields)

    def timed(self, what: str, function):
        self.waits_for(what)
        try:
            return function()
        finally:
            self.waits_for(None)

    def waits_for(self, what: str | None) -> None:
        self._waiting = [what, 0] if what else None

    def _watch(self) -> None:
        # Counting ticks leaves out the time in which this process was stopped, and it also sees a
        # wait that never ends.
        while True:
            time.sleep(TICK_SECONDS)
            if waiting := self._waiting:
                waiting[1] += TICK_SECONDS
                if waiting[1] % 2 == 0:
                    self("waiting", what=waiting[0], seconds=waiting[1])


@dataclasses.dataclass
class Pending:
    call: Call
    salt: int
    array: np.ndarray
    out: np.ndarray
    before: list[str]
    handle: driftsum.Handle | None = None
    overtook: bool = False
    borrows: bool = False

    def contents(self) -> list[str]:
        return [digest(self.array), digest(self.out)]


class Rank:
    agree: Callable[[np.ndarray], None] | None = None

    def __init__(self, comm, log: Log, options: argparse.Namespace):
        self.comm, self.log, self.rng = comm, log, random.Random()
        self.work = workload(options.seed, comm.world_size, options.max_bytes)
        self.groups = {"world": comm}
        self.late_groups = self.work.late_groups and self.rng.random() < 0.5
        self.iteration, self.chain, self.first_step = 0, "", 0
        self.ballast = np.arange(options.state_bytes // 8, dtype=np.uint64)
        self.shared: dict[int, np.ndarray] = {}
        self.is_trial = False
        self.pending: list[Pending] = []
        # The calls of the last attempt, and the iterations of all attempts.
        self.made: list[Pending] = []
        self.attempts: list[int] = []

    def run(self, until: float) -> None:
        if not self.late_groups:
            self.make_groups()
        if self.work.replica_size:
            self.stamp()
            if self.work.shares_state:
                self.comm.share_state(self.offer, self.load)
        else:
            self.find_place()
        with contextlib.suppress(*FINAL):
            while time.time() < until:
                self.iterate()

    def iterate(self) -> None:
        try:
            self.transact() if self.work.replica_size else self.make_steps()
        except driftsum.Error as error:
            if isinstance(error, FINAL if self.work.replica_size else driftsum.GroupLost):
                raise
            time.sleep(0.02) if self.work.replica_size else self.rejoin()

    def make_groups(self) -> None:
        for name, ranks in self.work.groups.items():
            if self.comm.rank in ranks and name not in self.groups:
                if name.startswith("line"):
                    self.groups[name] = exchanges.Line(self.comm, ranks, tag=int(name[-1]))
                else:
                    self.groups[name] = self.comm.group(ranks, name=name)
        names = [name for name in self.groups if not name.startswith("line")]
        self.log("groups", layouts={name: self.groups[name].layout for name in names})

    def rejoin(self) -> None:
        persist(self.log, "rejoin", self.comm.rejoin)
        for given_up in self.pending:
            with contextlib.suppress(driftsum.Error):
                self.attempt(given_up, given_up.handle.wait)
        self.pending.clear()
        self.find_place()

    def find_place(self) -> None:
        self.first_step = self.comm.step
        self.iteration = self.work.iteration_at(self.first_step)
        self.log("joined", iteration=self.iteration, step=self.first_step)

    def make_steps(self) -> None:
        """An iteration of a plain job. A rank may have come back in the middle of it."""
        self.compute()
        self.make_calls(
            [it for it in self.work.calls(self.iteration) if it.step >= self.first_step]
        )
        self.iteration += 1

    def transact(self) -> None:
        """One attempt. Errors of calls are written down where they arise, and all others here."""
        number, results, where = len(self.attempts), {}, "enter"
        self.log("entering")
        self.log.waits_for(where)
        try:
            with self.new_block(lambda: self.update(number, it, results)) as it:
                where = "body"
                try:
                    self.body(it, results)
                    self.log("voted")
                except (driftsum.Aborted, driftsum.AgentLost):
                    raise
                except BaseException as error:
                    self.log("raised", error_type=type(error).__name__)
                    raise
                finally:
                    self.log.waits_for("leave")
                where = "leave"
            self.log("left", committed=it.committed, known=self.comm.committed)
        except driftsum.Error as error:
            self.log.error("unwound" if where == "body" else "refused", error, what=where)
            raise
        finally:
            self.log.waits_for(None)
            self.pending.clear()
            if where != "enter":
                self.take_arrays_back()

    def body(self, it, results: dict[Call, str]) -> None:
        self.log.waits_for(None)
        self.attempts.append(it.number)
        if not self.work.shares_state:
            self.iteration = it.number
        who = {name: list(getattr(it, name)) for name in ("members", "missing", "replicas")}
        self.log("entered", number=it.number, iteration=self.iteration, chain=self.chain, **who)
        if any(pending.contents() != pending.before for pending in self.made):
            self.log("touched", what="a call of a block that had been left")
        self.made.clear()
        if self.late_groups:
            self.make_groups()
            self.late_groups = False
        calls = self.work.attempt(it.number, who["missing"])
        calls = [call for call in calls if call.group in self.groups]
        self.compute()
        results.update(zip(calls, self.make_calls(calls), strict=True))

    def take_arrays_back(self) -> None:
        """Overwrites those of an attempt that didn't commit. Nobody may read or write them now."""
        for pending in self.made:
            pending.array.view(np.uint8)[:] = 0xAB
        for pending in self.made:
            pending.before = pending.contents()

    def update(self, attempt: int, it, results: dict[Call, str]) -> None:
        """Folds in the results that all holders of this shard get."""
        holders = set(range(self.comm.shard, self.comm.world_size, self.work.replica_size))
        common = [
            bits
            for call, bits in results.items()
            if holders.issubset(self.work.groups[call.group]) and call.kind not in DIFFERING_BY_RANK
        ]
        self.iteration += 1
        if self.work.shares_state:
            self.chain = digest(np.frombuffer(f"{self.chain}{common}".encode(), np.uint8))
        self.stamp()
        self.made.clear()
        state = {"iteration": self.iteration, "chain": self.chain}
        self.log("applied", attempt=attempt, missing=list(it.missing), **state)

    def stamp(self) -> None:
        self.ballast[::PAGE] = self.iteration << 16 | self.comm.shard

    def new_block(self, update):
        """The library may try `save` in this call. That is no heal, and so stays off the record."""
        self.is_trial = True
        try:
            return self.comm.iteration(update, agree=self.agree)
        finally:
            self.is_trial = False

    def offer(self) -> dict:
        return self.whole_state() if self.is_trial else self.save()

    def save(self) -> dict:
        self.log("saved", iteration=self.iteration)
        return self.whole_state()

    def whole_state(self) -> dict:
        return {"place": (self.iteration, self.chain), "ballast": [self.ballast]}

    def load(self, state: dict) -> None:
        self.iteration, self.chain = state["place"]
        self.stamp()
        intact = digest(state["ballast"][0]) == digest(self.ballast)
        self.log("loaded", iteration=self.iteration, chain=self.chain, intact=intact)

    def compute(self) -> None:
        if self.work.compute_seconds:
            seconds = self.rng.uniform(0, self.work.compute_seconds)
            time.sleep(seconds + 0.1 * (self.rng.random() < 0.003))

    def make_calls(self, calls: list[Call]) -> list[str]:
        blocking, results = self.rng.random() < self.work.blocking_chance, []
        for slot, call in enumerate(calls):
            pending = self.prepare(call, slot)
            if blocking:
                results.append(self.finish(pending, self.method(pending, "")))
            else:
                self.submit(pending)
        while self.pending:
            self.note_overtaking()
            pending = self.pending.pop(0)
            results.append(self.finish(pending, pending.handle.wait))
        return results

    def house(self, array: np.ndarray, out: np.ndarray, call: Call, slot: int) -> list[np.ndarray]:
        """Moves a call's arrays into the kind of memory that it is to use."""
        if slot < 8 and self.rng.random() < self.work.shared_chance:
            if slot not in self.shared:
                self.shared[slot] = self.comm.empty(self.work.max_bytes + (1 << 16), np.uint8)
            view = self.shared[slot][: array.nbytes].view(array.dtype)
            view[:] = array
            array = view
        return [array, out]

    def prepare(self, call: Call, slot: int) -> Pending:
        group, salt = self.groups[call.group], self.rng.getrandbits(48)
        sizes = {
            "all_gather": call.size * group.world_size,
            "reduce_scatter": call.size // group.world_size,
        }
        size, out_size = call.size, sizes.get(call.kind, 0)
        if call.kind in EXCHANGES:
            size, out_size = exchanges.lengths(call, group.rank, group.world_size)
        out = np.full(out_size, 7, storage(call.dtype))
        array, out = self.house(repeat(period(call, salt), size), out, call, slot)
        pending = Pending(call, salt, array, out, [])
        pending.before = pending.contents()
        if self.work.replica_size:
            self.made.append(pending)
        # Nothing tells the next step of a message.
        place = {
            "next_step": call.step if group.step is None else group.step,
            "iteration": self.iteration,
        }
        self.log("call", salt=salt, call=dataclasses.astuple(call), **place)
        return pending

    def method(self, pending: Pending, suffix: str):
        call, array, out = pending.call, pending.array, pending.out
        group = self.groups[call.group]
        if call.kind in EXCHANGES:
            out = None if pending.borrows else out
            name, arguments = exchanges.arguments(call, group.rank, group.world_size, out, array)
            return lambda: getattr(group, name + suffix)(*arguments)
        how = {"op": call.op} | ({"dtype": "bfloat16"} if call.dtype == "bfloat16" else {})
        arguments, keywords = {
            "all_reduce": ((array,), how),
            "reduce_scatter": ((out, array), how),
            "all_gather": ((out, array), {}),
            "broadcast": ((array, call.root), {}),
            "barrier": ((), {}),
        }[call.kind]
        if pending.borrows and arguments[0] is out:
            arguments = (None, array)
        elif pending.borrows:
            keywords = keywords | {"borrow": True}
        method = getattr(group, call.kind + suffix)
        return lambda: method(*arguments, **keywords)

    def submit(self, pending: Pending) -> None:
        try:
            pending.handle = self.log.timed("submit", self.method(pending, "_async"))
        except driftsum.Error as error:
            self.failed(pending, error)
            raise
        self.pending.append(pending)

    def note_overtaking(self) -> None:
        first = self.pending[0]
        same_group = [it for it in self.pending[1:] if it.call.group == first.call.group]
        done = [it for it in same_group if it.handle.done()]
        if not first.handle.done():
            for later in done:
                later.overtook = True

    def finish(self, pending: Pending, wait) -> str:
        while True:
            try:
                return self.attempt(pending, wait)
            except driftsum.Incomplete:
                return "incomplete"
            except STILL_BOUND as error:
                # The array is ours until the next wait, and this must not reach the sum.
                pending.array.view(np.uint8)[:] = self.rng.randrange(256)
                pending.before, pending.overtook = pending.contents(), False
                wait = error.handle.wait

    def attempt(self, pending: Pending, wait) -> str:
        call = pending.call
        try:
            report = self.log.timed(f"{call.group} step {call.step}", wait)
        except driftsum.Error as error:
            self.failed(pending, error)
            raise
        if pending.borrows:
            pending.out = report.result
        separate = pending.borrows or call.kind in NEEDING_ALL
        result = pending.out if separate else pending.array
        bits, apart = digest(result), separate and not np.shares_memory(pending.array, pending.out)
        self.log(
            "result",
            salt=pending.salt,
            group=call.group,
            step=report.step,
            members=list(report.members),
            missing=list(report.missing),
            included=report.included,
            bits=bits,
            values=digest_of_values(call, result) if call.specials else bits,
            input_kept=not apart or digest(pending.array) == pending.before[0],
            overtook=pending.overtook,
        )
        return bits

    def failed(self, pending: Pending, error: driftsum.Error) -> None:
        self.log.error("error", error, salt=pending.salt, kept=pending.contents() == pending.before)
        self.shared.clear()


def persist(log: Log, what: str, function):
    while True:
        try:
            return log.timed(what, function)
        except driftsum.Error as error:
            log.error("refused", error, what=what)
            time.sleep(0.5)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--max-bytes", type=int, default=4 << 20, help="of one iteration")
    parser.add_argument("--state-bytes", type=int, default=1 << 20)
    parser.add_argument("--seconds", type=float, default=3600, help="then it leaves")
    parser.add_argument("--max-missing", type=int, default=0)
    parser.add_argument("--timeout", type=float, default=6, help="in seconds")
    return parser.parse_args()


def main(program: Callable[..., Rank] = Rank) -> None:
    options = parse_arguments()
    log, until = Log(options.folder), time.time() + options.seconds
    limits = {"max_missing": options.max_missing, "timeout": options.timeout}
    world = int(os.environ["DRIFTSUM_WORLD_SIZE"])
    limits["replica_size"] = workload(options.seed, world, 1).replica_size
    try:
        comm = persist(log, "init", lambda: driftsum.init(**limits))
        layout = [list(host) for host in comm.layout]
        log("start", layout=layout, seed=options.seed, **limits)
        program(comm, log, options).run(until)
        comm.abort()
    except Exception as error:
        log("crash", text=repr(error))
        raise


if __name__ == "__main__":
    main()
