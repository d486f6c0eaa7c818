"""The recorder, extended to act like a real training job. It takes the recorder's arguments.

Its state may lie in shared memory, and its buckets lie end to end in one shared buffer. In the
family `flood` each group has a thread of its own, which waits in every way that the API offers.
"""

from __future__ import annotations

import argparse
import contextlib
import copy
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import driftsum
from testing.checks.workloads.families import Flood
from testing.checks.workloads.recorder import STILL_BOUND, Log, Pending, Rank, main
from testing.checks.workloads.workload import Call


class Trainer(Rank):
    def __init__(self, comm, log: Log, options: argparse.Namespace):
        super().__init__(comm, log, options)
        if self.rng.random() < 0.5:
            self.ballast, ordinary = comm.empty(len(self.ballast), np.uint64), self.ballast
            self.ballast[:] = ordinary
        self.flat = np.empty(0, np.uint8)
        self.room: list[np.ndarray] = []
        self.broken, self.is_cold = threading.Event(), True

    def run(self, until: float) -> None:
        self.warm_up()
        super().run(until)

    def warm_up(self) -> None:
        time.sleep(self.rng.choice([0, 0.1, 1]) * self.rng.uniform(0, self.work.warm_up_seconds))

    def compute(self) -> None:
        if self.is_cold:
            self.is_cold = False
            self.warm_up()
        super().compute()

    def load(self, state: dict) -> None:
        super().load(state)
        self.is_cold = True

    def iterate(self) -> None:
        # A failed wait makes the buffer an ordinary one, which must go on working as that.
        if not len(self.flat) or (not self.comm.is_shared(self.flat) and self.rng.random() < 0.3):
            self.flat = self.comm.empty(self.work.max_bytes // 8 * 8 + (1 << 16), np.uint8)
        self.room = [self.flat]
        self.broken.clear()
        super().iterate()

    def house(self, array: np.ndarray, out: np.ndarray, call: Call, slot: int) -> list[np.ndarray]:
        array, out = self.bucket(array), self.bucket(out)
        rank, in_place = self.groups[call.group].rank, self.rng.random() < 0.5
        if in_place and call.kind == "reduce_scatter":
            out = array[rank * len(out) :][: len(out)]
        if in_place and call.kind == "all_gather":
            array, apart = out[rank * len(array) :][: len(array)], array
            array[:] = apart
        return [array, array if in_place and call.kind == "all_to_all" else out]

    def bucket(self, array: np.ndarray) -> np.ndarray:
        """A copy in the next free bytes of the shared buffer, unless another thread has that."""
        try:
            free = self.room.pop()
        except IndexError:
            return array
        start = len(free) % array.itemsize
        end = start + array.nbytes
        if end <= len(free) and self.rng.random() < 0.8:
            array, ordinary, free = free[start:end].view(array.dtype), array, free[end:]
            array[:] = ordinary
        self.room.append(free)
        return array

    def make_calls(self, calls: list[Call]) -> list[str]:
        if not isinstance(self.work, Flood):
            return super().make_calls(calls)
        # Each thread has a shallow copy of this rank, with its own list of calls in flight.
        workers = {name: copy.copy(self) for name in self.groups}
        with ThreadPoolExecutor(len(workers)) as pool:
            futures = {
                name: pool.submit(worker.flood, [it for it in calls if it.group == name])
                for name, worker in workers.items()
            }
        self.pending = [it for worker in workers.values() for it in worker.pending]
        results = {name: iter(future.result()) for name, future in futures.items()}
        return [next(results[call.group]) for call in calls]

    def flood(self, calls: list[Call]) -> list[str]:
        self.pending, results = [], []
        for slot, call in enumerate(calls):
            self.submit(self.prepare(call, slot))
        if calls and self.rng.random() < 0.5:
            self.await_last()
        while self.pending:
            pending = self.pending.pop(0)
            if self.rng.random() < 0.1:
                called = threading.Event()
                pending.handle.add_done_callback(lambda _, called=called: called.set())
                self.log.timed("a callback", called.wait)
            results.append(self.finish(pending, pending.handle.wait))
        return results

    def submit(self, pending: Pending) -> None:
        """Makes a call again for as long as it finds no room, which must use no step."""
        group = self.groups[pending.call.group]
        while not pending.handle:
            try:
                pending.handle = self.log.timed("submit", self.method(pending, "_async"))
            except STILL_BOUND as error:
                own = [it.call.step for it in self.pending if it.call.group == pending.call.group]
                room = {"oldest": min(own, default=pending.call.step), "next_step": group.step}
                kept = pending.contents() == pending.before
                self.log.error("error", error, salt=pending.salt, kept=kept, no_room=room)
                if self.broken.is_set():
                    raise
            except driftsum.Error as error:
                self.failed(pending, error)
                raise
        self.pending.append(pending)

    def await_last(self) -> None:
        *earlier, last = self.pending
        with contextlib.suppress(driftsum.Error):
            last.handle.wait(self.rng.choice([0.001, 0.05, None]))
            last.overtook = not all(it.handle.done() for it in earlier)

    def failed(self, pending: Pending, error: driftsum.Error) -> None:
        super().failed(pending, error)
        if not isinstance(error, (*STILL_BOUND, driftsum.Incomplete)):
            self.broken.set()
        elif self.broken.is_set():
            raise driftsum.Error("another thread has given up")


if __name__ == "__main__":
    main(Trainer)
