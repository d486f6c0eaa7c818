"""Finds out whether the other replicas have come to `save_checkpoint` too.

A script may save on the first replica alone, as under `if rank == 0`. The others then wait for it
in their next call, so it must not wait for them. But it can't tell them from ranks that are late.

So each rank makes three calls: it says that it has come, then what it has done meanwhile, and then
that it knows what the others have done. A writer that gets no answer writes alone, and leaves its
calls behind. Ranks that were only late read the outcome from those, or take over if it is lost.

A writer may make a save alone, and then one with the others. So each rank also says what it is
saving, and from which line. If both differ, the others come again for the writer's next save.
"""

import contextlib
import enum
import inspect
import threading
import time
import traceback
import zlib
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

import driftsum
from driftsum._iteration import Agree
from driftsum.torch._checkpoint_turns import OUT_OF_THE_JOB, Task, waited_in_vain
from driftsum.torch._policy import Phase

# How long a rank waits for the others before it acts alone. Any time gives the right outcome.
_ALONE_AFTER_S = 3.0
_POLL_S = 0.01
_LOST = (driftsum.Incomplete, driftsum.TooManyMissing)


class _Answer(enum.IntEnum):
    """The job's is the greatest of its ranks'."""

    WAITS = 0
    HAS_LEFT = 1
    HAS_WRITTEN = 2
    HAS_FAILED = 3
    UNKNOWN = 4
    """No rank says this. It stands for a call that has failed."""


class Match(enum.IntEnum):
    """How the saves compare that the ranks have come for."""

    SAME = 0
    OTHER_FOLDERS = 1
    """They are at one line of the script, but the writer's folder may not be this rank's."""
    OTHER_SAVES = 2


class RollCall:
    def __init__(self, comm: driftsum.Communicator, agree: Agree | None, number: int) -> None:
        self._comm, self._agree, self._size = comm, agree, comm.replica_size or 1
        self._name = f"roll call of Replica {number}"
        self._mates = comm.group(self._ranks([comm.replica]), name=self._name)
        # Those that still take part. It is empty once this one doesn't.
        self._replicas: list[int] = []
        # Digests of what this rank saves, and of where in the script it is.
        self._purpose = np.zeros(2, np.int64)
        # The roll call's name, if the ranks were at different saves when they last met.
        self._parted_in: str | None = None
        self.match = Match.SAME
        """What the last roll call has found."""
        self.writer = 0
        """The replica that it has found to be the first."""

    def hold(
        self, present: Sequence[int], phase: Phase, target: str, write_alone: Task
    ) -> bool | None:
        """None if the ranks are to take turns. Otherwise whether a writer is known to be done."""
        # Calls that were left behind may never be answered, and must not meet those of a later
        # save. So each save has new groups, which are named for its place in the run.
        name = f"{self._name}, {phase.name}, after {self._comm._native.committed()} commits"
        self._replicas, self.match = list(present), Match.SAME
        lines = [line for _, line in traceback.walk_stack(inspect.currentframe())]
        self._purpose[:] = [zlib.crc32(ascii(it).encode()) for it in (target, lines)]
        # After two different saves, the writer may have no further one to make.
        is_repeated = self._parted_in == name and self._comm.replica != present[0]
        # In a body no call may be left behind, since the vote would wait for it.
        if phase is Phase.BODY:
            return None
        while len(self._replicas) > 1 and self._comm.replica in self._replicas:
            self.writer = self._replicas[0]
            is_writer = self.writer == self._comm.replica
            # A lost rank fails the calls that were left behind too. So in a repeated roll call the
            # writer may be gone, and nobody waits for long.
            answer = self._ask(name, write_alone if is_writer else None, is_writer or is_repeated)
            if answer not in (_Answer.UNKNOWN, _Answer.HAS_LEFT):
                self._parted_in = name if self.match is Match.OTHER_SAVES else None
            if answer is _Answer.WAITS:
                break
            if answer is _Answer.HAS_LEFT and is_writer:
                return write_alone()
            if answer is not _Answer.UNKNOWN:
                return answer is _Answer.HAS_WRITTEN
            is_repeated = True
        return None

    def _ask(self, name: str, write_alone: Task | None, may_leave: bool) -> _Answer:
        roll, ending = (self._comm.group(self._ranks(self._replicas), name=name) for _ in range(2))
        arrival, own, held = _leave_call(roll), _Answer.WAITS, None
        try:
            if may_leave and self._all_mates_say(_stays_unanswered(arrival)):
                held, own = _leave_call(ending), _Answer.HAS_FAILED
                if not write_alone:
                    own = _Answer.HAS_LEFT
                else:
                    # Alone it can't replace a later iteration's checkpoint, so then it waits.
                    own = _Answer.HAS_WRITTEN if self._run(write_alone, held) else _Answer.WAITS
        finally:
            if own is not _Answer.WAITS:
                _leave_call(roll, self._message(own))
        if own is not _Answer.WAITS:
            return own
        answer, match = self._hear(roll)
        if not held:
            _leave_call(ending)
        if self._agree:
            # A dropped replica's ranks may have heard different things, and must go the same way.
            heard = np.array([answer, match, len(self._replicas)], np.int64)
            self._agree(least := np.concatenate([heard, -heard]))
            if (least[:3] != -least[3:]).any():
                answer, self._replicas = _Answer.UNKNOWN, []
        if answer not in (_Answer.UNKNOWN, _Answer.HAS_LEFT):
            self.match = match
        return answer

    def _message(self, answer: _Answer) -> npt.NDArray[np.int64]:
        return np.array([answer, *self._purpose, *-self._purpose], np.int64)

    def _hear(self, roll: driftsum.Group) -> tuple[_Answer, Match]:
        try:
            roll.all_reduce(most := self._message(_Answer.WAITS), op="max")
            targets_differ, lines_differ = most[1:3] != -most[3:]
            match = Match.OTHER_SAVES if lines_differ else Match.OTHER_FOLDERS
            return _Answer(most[0]), match if targets_differ else Match.SAME
        except _LOST as error:
            lost = {rank // self._size for rank in error.ranks} & set(self._replicas)
            self._replicas = [it for it in self._replicas if lost and it not in lost]
        except OUT_OF_THE_JOB:
            self._replicas = []
        except driftsum.Timeout as error:
            raise waited_in_vain(error) from error
        return _Answer.UNKNOWN, Match.SAME

    def _run(self, task: Task, held: driftsum.Handle | None) -> bool:
        """A rank that waits for a call isn't dropped, and the others answer `held` only later."""
        ended, deadline = threading.Event(), time.monotonic() + self._comm._native.timeout_s()

        def keep_waiting() -> None:
            while held and not ended.wait(_POLL_S) and time.monotonic() < deadline:
                held.done()

        threading.Thread(target=keep_waiting, name="driftsum-save", daemon=True).start()
        try:
            return task()
        finally:
            ended.set()

    def _all_mates_say(self, own: bool) -> bool:
        """The ranks of a replica write together, so they must choose alike."""
        least = np.array([own], np.int64)
        if self._agree:
            self._agree(least)
        elif self._size > 1:
            try:
                self._mates.all_reduce(least, op="min")
            except (*_LOST, *OUT_OF_THE_JOB):
                return False
            except driftsum.Timeout as error:
                raise waited_in_vain(error) from error
        return bool(least[0])

    def _ranks(self, replicas: Sequence[int]) -> list[int]:
        return [it * self._size + shard for it in replicas for shard in range(self._size)]


def _leave_call(
    group: driftsum.Group, message: npt.NDArray[np.int64] | None = None
) -> driftsum.Handle | None:
    """Whatever fails this call also fails the next that is waited for."""
    with contextlib.suppress(*_LOST, *OUT_OF_THE_JOB):
        return group.all_reduce_async(
            np.zeros(1, np.int64) if message is None else message, op="max"
        )
    return None


def _stays_unanswered(call: driftsum.Handle | None) -> bool:
    deadline = time.monotonic() + _ALONE_AFTER_S
    while call and not call.done():
        if time.monotonic() > deadline:
            return True
        time.sleep(_POLL_S)
    return False
