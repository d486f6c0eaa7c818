"""Finds out which other replicas have come to `save_checkpoint` too.

A script may save on only some replicas, as under `if rank == 0`. The others then wait for those in
their next call, so those must not wait for them. But ranks that are absent may only be late.

So each rank answers three questions: it says that it has come, then what it has done meanwhile, and
then that it knows what the others have done. A writer that gets no answer writes alone, and leaves
its calls behind. Ranks that were only late read the outcome from those, or take over if it is lost.
Any other replica waits until the agent says that an absent rank is waiting for it in another call.

A writer may make a save alone, and then one with the others. So each rank also says what it is
saving. A replica that has come for another save than the writer comes again for the writer's next.
"""

import contextlib
import enum
import threading
import time
import zlib
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

import driftsum
from driftsum._iteration import Agree
from driftsum.torch._backend.policy import Phase
from driftsum.torch._checkpoint import turns
from driftsum.torch._checkpoint.leftovers import Leftovers, RecordedGroup
from driftsum.torch._checkpoint.turns import FAULTS, Task

# How long a rank waits for the others before it acts alone. Any time gives the right outcome.
_ALONE_AFTER_S = 3.0
# The share of `timeout` for which a rank waits before it refuses a save. The rest is left so that
# the calls in which the other ranks wait can still be answered.
_REFUSES_AFTER = 0.5
# At the end of a body a desertion is certain, once it has outlasted the agent's earlier notices.
_CERTAIN_AFTER_S = 2.0
_POLL_S = 0.01
# The agents know a roll call by this: see `crates/protocol/src/stragglers/roll_calls.rs`.
_PREFIX = "driftsum roll call"
_IN_A_BODY = "In a body, every rank must call it"


class _Choice(enum.IntEnum):
    """What to do about ranks that haven't come. A replica's is the least of its ranks'."""

    STAY = 0
    LEAVE = 1
    WRITE = 2


class _Answer(enum.IntEnum):
    """The job's is the greatest of its ranks'."""

    WAITS = 0
    HAS_LEFT = 1
    HAS_WRITTEN = 2
    HAS_FAILED = 3
    UNKNOWN = 4
    """No rank says this. It stands for a call that has failed."""


class _Deserted(driftsum.Error):
    """`ranks` have not made a call, and one of them waits for this rank in another."""


class _Question:
    """A call that some of its ranks may never make. It gives the maximum of their messages."""

    def __init__(self, record: RecordedGroup) -> None:
        self._record, self._group = record, record.group
        self._call: driftsum.Handle | None = None
        self.fault: driftsum.Error | None = None
        """Why there will be no answer, once that is known."""

    def ask(self, message: npt.NDArray[np.int64] | None = None) -> None:
        try:
            message = np.zeros(1, np.int64) if message is None else message
            self._call = self._group.all_reduce_async(message, op="max")
            self._record.calls.append(self._call)
        except FAULTS as fault:
            self.fault = fault

    def withdraw(self, message: npt.NDArray[np.int64] | None = None) -> "_Question":
        """Tells the agents that this rank waits no longer, so that nobody is late for its sake.

        That takes the group's next call, so all ranks must do it, even if they have the answer.
        """
        (withdrawal := _Question(self._record)).ask(message)
        return withdrawal

    def is_open(self) -> bool:
        """A rank that polls this counts as waiting."""
        return self._call is not None and not self._call.done()

    def wait(self) -> None:
        """Returns once there is an answer, or a `fault`."""
        seconds = self._group._native.timeout_s()
        deadline = time.monotonic() + seconds
        try:
            if self._call and not self.fault:
                self._call.wait(seconds)
        except FAULTS as fault:
            self.fault = fault
        except driftsum.Timeout as error:
            # Nothing else ends a wait before its time.
            if time.monotonic() < deadline:
                raise _Deserted(str(error), ranks=error.ranks) from None
            raise turns.waited_in_vain(error) from error

    def insist(self, rule: str, seconds: float | None = None) -> None:
        """Like `wait`, but a script that stays deserted is refused for having broken `rule`.

        A rank that seems to wait elsewhere may only have started an asynchronous call, and be late.
        """
        seconds = seconds or _REFUSES_AFTER * self._group._native.timeout_s()
        deadline = time.monotonic() + seconds
        while True:
            try:
                return self.wait()
            except _Deserted as error:
                if time.monotonic() >= deadline:
                    raise _refusal(rule, error) from None


class RollCall:
    def __init__(
        self, comm: driftsum.Communicator, agree: Agree | None, number: int, leftovers: Leftovers
    ) -> None:
        self._comm, self._agree, self._size = comm, agree, comm.replica_size or 1
        self._leftovers = leftovers
        self._prefix = f"{_PREFIX} of Replica {number}"
        self._name = self._prefix
        self._groups_for_bodies: dict[tuple[int, ...], driftsum.Group] = {}
        self.left_in_body: list[_Question] = []
        """The calls of this body's saves whose answers this rank has gone on without."""
        # Those that still take part. It is empty once this one doesn't.
        self._replicas: list[int] = []
        # A digest of what this rank saves.
        self._target = 0
        # The roll call's name, if this replica was at another save than the writer when they met.
        self._parted_in: str | None = None
        self.is_other_save = False
        """Whether the last roll call has found the writer at another save than this replica."""
        self.writer = 0
        """The replica that it has found to be the first."""
        self.absent: list[int] = []
        """The ranks that it has found to have gone on without calling."""

    def hold(
        self, present: Sequence[int], phase: Phase, target: str, write_alone: Task
    ) -> bool | None:
        """None if the ranks are to take turns. Otherwise whether a writer is known to be done."""
        # Calls that were left behind may never be answered, and must not meet those of a later
        # save. So each save has new groups, which are named for its place in the run.
        self._name = f"{self._prefix}, {phase.name}, after {self._comm._native.committed()} commits"
        self._replicas, self._target = list(present), zlib.crc32(ascii(target).encode())
        self.is_other_save, self.absent = False, []
        if phase is Phase.BODY:
            if self._wait_for_all():
                return None
            return self._comm.replica == present[0] and write_alone()
        if len(present) == 1 and self._size > 1 and not self._agree:
            # Only to refuse a save by part of the replica.
            with contextlib.suppress(driftsum.Closed):
                self._agreed(_Choice.STAY, self._question([self._comm.replica]))
        # After two different saves, the writer may have no further one to make.
        is_repeated = self._parted_in == self._name and self._comm.replica != present[0]
        while len(self._replicas) > 1 and self._comm.replica in self._replicas:
            self.writer = self._replicas[0]
            answer = self._ask(write_alone, is_repeated)
            if answer is _Answer.WAITS:
                break
            if answer in (_Answer.HAS_WRITTEN, _Answer.HAS_FAILED):
                return answer is _Answer.HAS_WRITTEN
            # A rank has left, and may be at its next save. Or one is lost, which fails the calls
            # that were left behind too. So the writer may be gone, and nobody waits for long.
            is_repeated = True
        return None

    def end_body(self) -> None:
        """Refuses a save that some ranks have left out of this body.

        By its end this rank has made all its calls. So a rank that still waits for it does so in
        the vote, and is not merely late.
        """
        # Each must be waited for again, since a call whose last wait has failed aborts the attempt.
        for question in self.left_in_body:
            question.insist(_IN_A_BODY, _CERTAIN_AFTER_S)

    def _wait_for_all(self) -> bool:
        """False if a rank has gone on alone. The others must then come before the vote."""
        # A replacement has missed earlier attempts at this iteration, so the groups can't be new.
        if (ranks := turns.ranks_of(self._replicas, self._size)) not in self._groups_for_bodies:
            self._groups_for_bodies[ranks] = self._comm.group(ranks, name=self._prefix)
        (arrival := _Question(RecordedGroup(self._groups_for_bodies[ranks]))).ask()
        has_left = np.zeros(1, np.int64)
        try:
            # If an earlier save is still deserted, this one must not use up the rest of `timeout`.
            self.end_body()
            arrival.insist(_IN_A_BODY)
        except driftsum.ConfigError:
            # Part of a replica can't write, and the absent ranks may be of this one.
            if self._size > 1:
                raise
            self.left_in_body += [arrival, arrival.withdraw(has_left + 1)]
            return False
        if self._size == 1:
            (withdrawal := arrival.withdraw(has_left)).insist(_IN_A_BODY)
            return bool(withdrawal.fault) or not has_left[0]
        return True

    def _ask(self, write_alone: Task, is_repeated: bool) -> _Answer:
        """One round. If this replica leaves, it gets `HAS_WRITTEN` or `HAS_FAILED`."""
        arrival, outcome, ending = (self._question(self._replicas) for _ in range(3))
        mates, is_writer = self._question([self._comm.replica]), self.writer == self._comm.replica
        arrival.ask()
        try:
            choice = self._choose(arrival, is_repeated)
        finally:
            arrival.withdraw()
        if choice := self._agreed(choice, mates):
            ending.ask()
            ending.withdraw()
            # Only the writer speaks for the checkpoint, as the others' folders may differ.
            own = _Answer.HAS_FAILED if is_writer else _Answer.HAS_LEFT
            try:
                has_written = choice is _Choice.WRITE and self._run(write_alone, arrival, ending)
                if is_writer:
                    # Alone it can't replace a later iteration's checkpoint, so then it waits.
                    own = _Answer.HAS_WRITTEN if has_written else _Answer.WAITS
            finally:
                if own is not _Answer.WAITS:
                    outcome.ask(self._message(own))
                    outcome.withdraw()
            if own is not _Answer.WAITS:
                return _Answer.HAS_WRITTEN if has_written else _Answer.HAS_FAILED
        answer, is_other_save = self._hear(outcome, arrival.fault)
        if not choice:
            ending.ask()
            ending.withdraw()
        if not turns.are_alike(self._agree, answer, is_other_save, len(self._replicas)):
            answer, self._replicas = _Answer.UNKNOWN, []
        if answer not in (_Answer.UNKNOWN, _Answer.HAS_LEFT):
            self.is_other_save = is_other_save
            self._parted_in = self._name if is_other_save else None
        return answer

    def _choose(self, arrival: _Question, is_repeated: bool) -> _Choice:
        is_writer = self.writer == self._comm.replica
        if is_writer or is_repeated:
            deadline = time.monotonic() + _ALONE_AFTER_S
            while arrival.is_open():
                if time.monotonic() > deadline:
                    return _Choice.WRITE if is_writer else _Choice.LEAVE
                time.sleep(_POLL_S)
            return _Choice.STAY
        try:
            arrival.wait()
        except _Deserted as error:
            self.absent, replicas = error.ranks, {rank // self._size for rank in error.ranks}
            is_first = all(it in replicas for it in self._replicas if it < self._comm.replica)
            return _Choice.WRITE if is_first else _Choice.LEAVE
        return _Choice.STAY

    def _agreed(self, own: _Choice, mates: _Question) -> _Choice:
        """The ranks of a replica write together, so they must choose alike."""
        if self._agree:
            self._agree(least := np.array([own], np.int64))
            return _Choice(least[0])
        if self._size == 1:
            return own
        mates.ask(most := np.array([-own], np.int64))
        try:
            mates.insist("All ranks of a replica must call it together")
        finally:
            mates.withdraw()
        return _Choice.STAY if mates.fault else _Choice(-most[0])

    def _message(self, answer: _Answer) -> npt.NDArray[np.int64]:
        """The answer, and then a place for each replica's target."""
        targets = (self._target * (it == self._comm.replica) for it in self._replicas)
        return np.array([answer, *targets], np.int64)

    def _hear(self, outcome: _Question, fault: driftsum.Error | None) -> tuple[_Answer, bool]:
        """Also says whether the writer was at another save. `fault` has ended the last wait."""
        outcome.ask(most := self._message(_Answer.WAITS))
        outcome.fault, has_left = outcome.fault or fault, np.ones(1, np.int64)
        try:
            try:
                outcome.wait()
            except driftsum.Timeout as error:
                is_writing = any(rank // self._size == self.writer for rank in error.ranks)
                if not is_writing or turns.is_needed(self._comm, self._replicas):
                    raise
                # The writer has used up `timeout` too, and will be dropped after `patience`.
                outcome.wait()
            has_left[0] = False
        except _Deserted as error:
            self.absent = error.ranks
            return _Answer.HAS_FAILED, False
        finally:
            withdrawal = outcome.withdraw(has_left)
        if not (fault := outcome.fault) and most[0] == _Answer.WAITS:
            # A rank that said so may since have given up, and would never come to take turns.
            withdrawal.insist("Every rank must call it")
            if not (fault := withdrawal.fault) and has_left[0]:
                return _Answer.HAS_LEFT, False
        if not fault:
            own = most[1 + self._replicas.index(self._comm.replica)]
            return _Answer(most[0]), bool(own != most[1])
        self._replicas = turns.survivors(self._replicas, self._size, fault)
        return _Answer.UNKNOWN, False

    def _run(self, task: Task, arrival: _Question, ending: _Question) -> bool:
        """A rank that waits for a call isn't dropped, and the others answer `ending` only later.

        If the disk hangs, this replica must be dropped before the others' waits run out. Those that
        have come wait longer for that. But others are in a call of the script's, for one `timeout`.
        """
        ended, began, timeout = threading.Event(), time.monotonic(), self._comm._native.timeout_s()

        def keep_waiting() -> None:
            while not ended.wait(_POLL_S) and ending.is_open():
                if time.monotonic() - began > (timeout / 2 if arrival.is_open() else timeout):
                    break

        threading.Thread(target=keep_waiting, name="driftsum-save", daemon=True).start()
        try:
            return task()
        finally:
            ended.set()

    def _question(self, replicas: Sequence[int]) -> _Question:
        return _Question(self._leftovers.group(self._name, turns.ranks_of(replicas, self._size)))


def _refusal(rule: str, error: _Deserted) -> driftsum.ConfigError:
    return driftsum.ConfigError(
        f"ranks {error.ranks} have gone on without calling save_checkpoint. {rule}",
        ranks=error.ranks,
    )
