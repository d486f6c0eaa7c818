"""Which replica writes a framework's own checkpoint, while the others wait for it.

A rank that holds a step up for `patience` is dropped, and writing may take far longer. So nobody
goes on to the next iteration. All make small calls instead, which a thread answers for each rank
that writes. From those they also learn whether the writer has finished, has failed or is lost.
"""

import concurrent.futures
import enum
import threading
import time
from collections.abc import Callable, Sequence

import numpy as np

import driftsum
from driftsum._iteration import Agree

_BEAT_S = 0.1
# If writing is what kills a replica, it must not kill one after the other.
_MOST_WRITERS = 2
LOST = (driftsum.Incomplete, driftsum.TooManyMissing)
_OUT = (
    driftsum.Aborted,
    driftsum.AgentLost,
    driftsum.Closed,
    driftsum.NoQuorum,
    driftsum.StateLost,
)
FAULTS = (*LOST, *_OUT)

Task = Callable[[], bool]
"""Says whether it has succeeded."""


class _Status(enum.IntEnum):
    """The job's is the greatest of its ranks'."""

    DONE = 0
    FAILED = 1
    BUSY = 2
    OVERDUE = 3
    """The writer has used up `timeout`, and the job can't go on without it."""


class Turns:
    def __init__(self, comm: driftsum.Communicator, agree: Agree | None, number: int) -> None:
        """`number` tells a process's `Replica`s apart, since a replacement may skip one's saves."""
        self._name = f"checkpoints of Replica {number}"
        self._comm, self._agree, self._size = comm, agree, comm.replica_size or 1
        self._groups: dict[tuple[int, ...], driftsum.Group] = {}
        # Those that still take part. It is empty once this one doesn't.
        self._replicas: list[int] = []
        # When the present writer's turn has lasted for `timeout`.
        self._deadline = 0.0

    def take(self, present: Sequence[int], announce: Task, write: Callable[[bool], bool]) -> bool:
        """Says whether a writer is known to have succeeded. All ranks of `present` call it.

        The writer runs `announce`, and then `write`, which is told whether this replica was still
        in the job between the two. If it fails in either, or is lost, the next one writes.
        """
        self._replicas, lost = list(present), 0
        while self._comm.replica in self._replicas and lost < _MOST_WRITERS:
            writer = self._replicas[0]
            is_own = writer == self._comm.replica
            self._deadline = time.monotonic() + self._comm._native.timeout_s()
            is_done = self._wait_for(announce if is_own else None)
            if is_own and writer not in self._replicas:
                return write(False)
            if is_done and writer in self._replicas:
                is_done = self._wait_for((lambda: write(True)) if is_own else None)
            if writer not in self._replicas:
                lost += 1
            elif is_done:
                return True
            elif writer == max(self._replicas):
                break
            else:
                # It waits with the others, or it would begin a step that they are late for.
                self._replicas.append(self._replicas.pop(0))
        return False

    def _wait_for(self, task: Task | None) -> bool:
        is_done = (self._run(task) if task else self._until_idle(_Status.DONE)) is _Status.DONE
        if not are_alike(self._agree, is_done, len(self._replicas)):
            self._replicas = []
        return is_done and bool(self._replicas)

    def _run(self, task: Task) -> _Status:
        """The task stays on the caller's thread, which has its GPU and its streams."""
        status, ended = _Status.FAILED, threading.Event()
        outcome: concurrent.futures.Future[_Status] = concurrent.futures.Future()

        def answer() -> None:
            try:
                while not ended.wait(_BEAT_S):
                    if time.monotonic() < self._deadline:
                        self._beat(_Status.BUSY)
                    elif is_needed(self._comm, self._replicas):
                        self._beat(_Status.OVERDUE)
                    # Otherwise a writer whose disk hangs falls silent, and is dropped for that.
                outcome.set_result(self._until_idle(status))
            except BaseException as error:
                outcome.set_exception(error)

        (thread := threading.Thread(target=answer, name="driftsum-save", daemon=True)).start()
        try:
            status = _Status.DONE if task() else _Status.FAILED
        finally:
            ended.set()
            thread.join()
        return outcome.result()

    def _until_idle(self, own: _Status) -> _Status:
        while (status := self._beat(own)) is _Status.BUSY:
            pass
        return status

    def _beat(self, own: _Status) -> _Status:
        """A call that lacks a replica fails for all others, which then make it without that."""
        while self._comm.replica in self._replicas:
            try:
                self._group().all_reduce(status := np.array([own], np.uint8), op="max")
            except FAULTS as fault:
                self._replicas = survivors(self._replicas, self._size, fault)
            except driftsum.Timeout as error:
                raise waited_in_vain(error) from error
            else:
                if status[0] != _Status.OVERDUE:
                    return _Status(status[0])
                first = self._replicas[0] * self._size
                raise driftsum.Timeout(
                    f"save_checkpoint has timed out while replica {self._replicas[0]} was writing. "
                    "Check its disk: `timeout` must cover the writing",
                    ranks=range(first, first + self._size),
                )
        self._replicas = []
        return _Status.FAILED

    def _group(self) -> driftsum.Group:
        if (ranks := ranks_of(sorted(self._replicas), self._size)) not in self._groups:
            self._groups[ranks] = self._comm.group(ranks, name=self._name)
        return self._groups[ranks]


def are_alike(agree: Agree | None, *values: int) -> bool:
    """Whether all ranks of this replica have the same values, if it uses another library.

    They may be dropped before and after one call, and so hear different things. They must still go
    the same way, since a writer's calls are in that library.
    """
    bounds = np.array([values, [-it for it in values]], np.int64)
    if agree:
        agree(bounds.reshape(-1))
    return bool((bounds[0] == -bounds[1]).all())


def ranks_of(replicas: Sequence[int], size: int) -> tuple[int, ...]:
    return tuple(it * size + shard for it in replicas for shard in range(size))


def survivors(replicas: Sequence[int], size: int, fault: driftsum.Error) -> list[int]:
    """Those that can make a failed call again. None can, unless it has only lacked some of them."""
    lost = {rank // size for rank in fault.ranks if isinstance(fault, LOST)} & set(replicas)
    return [it for it in replicas if lost and it not in lost]


def is_needed(comm: driftsum.Communicator, replicas: Sequence[int]) -> bool:
    """Whether other `replicas` wait for the writer, and `max_missing` lets no more be out."""
    others = (len(replicas) - 1) * (comm.replica_size or 1)
    return 0 < others < comm.world_size - comm.max_missing


def waited_in_vain(error: driftsum.Timeout) -> driftsum.Timeout:
    return driftsum.Timeout(
        "save_checkpoint has waited in vain for other ranks. Every rank must call it, and "
        f"`timeout` must cover the writing. The cause: {error}",
        ranks=error.ranks,
    )
