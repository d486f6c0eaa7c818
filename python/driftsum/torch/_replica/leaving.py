"""What follows when a rank leaves the body of a `for` loop.

Python shows a generator no difference between `break` and an exception, and can't go back into the
loop. Nor can the generator raise, since it is only being collected. So the ranks decide by what
each has observed, before the script's next line runs:

- If all leave in an attempt that commits, the loop has ended.
- After an abort they make empty attempts. The loop has ended if no rank is still in it, and some
  rank had only real results when it left. A replacement takes their word for it.
- Otherwise those that have left must fail, and be restarted. But first they pass their state on.
"""

import enum
import logging
import time

import numpy as np

import driftsum
from driftsum._native import running_time
from driftsum.torch._replica.attempts import IDLE_S, Attempts
from driftsum.torch._replica.position import USE_STOP

# How long a rank that leaves a body early waits for all others to do so, before it aborts. Any time
# gives the right state. The wait only spares a slower rank the stand-ins of an abort.
_LEAVING_S = 3.0
_log = logging.getLogger("driftsum")


class _Stance(enum.Enum):
    STAYS = enum.auto()
    FOLLOWS = enum.auto()
    """It has been healed, and has run no body since."""
    HAS_LEFT = enum.auto()
    HAS_LEFT_IN_DOUBT = enum.auto()
    """A stand-in, or an error of the abort's, may be why."""


class Leaving:
    """One rank's part in one training loop."""

    def __init__(self, attempts: Attempts) -> None:
        self._attempts, self._position = attempts, attempts.position
        self._heals = self._position.heals
        self._stance = _Stance.STAYS
        self._left_at, self._direct_calls, self._deadline = 0, 0, 0.0
        self._is_waiting = self._is_plain = False

    @property
    def has_left(self) -> bool:
        return self._stance in (_Stance.HAS_LEFT, _Stance.HAS_LEFT_IN_DOUBT)

    def note_body(self) -> None:
        self._stance, self._direct_calls = _Stance.STAYS, self._attempts.policy.direct_calls

    def leave(self, is_plain: bool) -> None:
        """In the attempt whose body the script has just left. A plain one has made no call."""
        attempts, self._is_plain = self._attempts, is_plain
        # A direct call gives no stand-in, but raises.
        has_called = attempts.policy.direct_calls != self._direct_calls
        is_in_doubt = attempts.policy.disturbed or (has_called and attempts.is_aborted)
        self._stance = _Stance.HAS_LEFT_IN_DOUBT if is_in_doubt else _Stance.HAS_LEFT
        self._left_at, self._position.has_left_early = attempts.updates.value, True
        self._deadline = running_time() + attempts.comm._native.timeout_s()
        try:
            _meet_the_others(attempts, "its loop's body ended by `break` or an exception")
        except driftsum.Aborted as error:
            # After an exception, the rest of the replica may be waiting in another library.
            attempts.dropped = error
            raise
        attempts.at_commit(self._end)

    def votes(self) -> dict[str, int]:
        """What this rank tells the others at the start of an attempt."""
        if self._heals != self._position.heals:
            self._heals = self._position.heals
            if not self.has_left:
                self._stance = _Stance.FOLLOWS
            elif self._attempts.updates.value != self._left_at:
                self._stance = _Stance.HAS_LEFT_IN_DOUBT
        return {
            "stays": self._stance is _Stance.STAYS,
            "is_sure": self._stance is _Stance.HAS_LEFT,
            "has_left": self.has_left,
            "is_plain": self._is_plain,
        }

    def decide(self, bounds: dict[str, tuple[int, int]]) -> bool:
        """Says whether any rank has left. If so this attempt runs no body."""
        attempts = self._attempts
        if not bounds["has_left"][1]:
            return False
        if bounds["is_sure"][1] and not bounds["stays"][1]:
            self._is_plain = bool(bounds["is_plain"][1])
            attempts.at_commit(self._end)
            return True
        comm = attempts.comm
        has_leaver = np.zeros(comm.world_size // (comm.replica_size or 1), np.uint8)
        has_leaver[comm.replica] = self.has_left
        attempts.together(lambda: self._position.world.all_reduce(has_leaver, op="max"))
        # The first replica keeps the state until another, whose ranks all remain, has it too.
        first, *others = attempts.present
        is_needed = comm.replica == first and all(has_leaver[it] for it in others)
        may_wait = len(has_leaver) > 1 and comm._native.is_restarted()
        if self.has_left and not (is_needed and may_wait and running_time() < self._deadline):
            attempts.at_commit(self._fail)
            return True
        if self.has_left and not self._is_waiting:
            self._is_waiting = True
            _log.warning(
                "rank %d has left its loop by `break` or an exception, which the job can't follow. "
                "It waits until another replica has its state, and will then fail",
                comm.rank,
            )
        time.sleep(IDLE_S)
        return True

    def give_up(self, error: BaseException) -> None:
        """The ranks could not decide, as for lack of a quorum."""
        if self._stance is _Stance.HAS_LEFT:
            self._position.end(self._attempts.updates.value, is_abandoned=True)
        else:
            self._refuse().__cause__ = error

    def _end(self) -> None:
        history = self._position.history
        self._attempts.end_loop()
        # It was no exception if a rank that was sure comes to the next loop.
        history.is_hearsay = self._stance is not _Stance.HAS_LEFT
        if self._is_plain:
            history.plain_breaks.append(tuple(self._position.here))

    def _fail(self) -> None:
        _log.error("%s", self._refuse())
        self._attempts.is_cut_off = True
        self._attempts.resign()

    def _refuse(self) -> Exception:
        if self._stance is _Stance.HAS_LEFT:
            text = (
                "this rank has left a loop early, and others have stayed. To try a body again "
                "after an error of this rank's own, use replica.run()"
            )
        else:
            text = (
                "this rank has left its loop from a body that a fault had aborted, perhaps because "
                "of a stand-in for a result. Use replica.run(), which tries such a body again"
            )
        refusal = driftsum.ConfigError(f"{text}. {USE_STOP}")
        self._position.refusal = self._attempts.policy.refusal = refusal
        return refusal


def leave_by(error: BaseException, attempts: Attempts) -> None:
    """The body of `run` has raised. Its caller gets the error, and may try the loop again."""
    if not isinstance(error, Exception):
        raise driftsum.Aborted(repr(error))
    _meet_the_others(attempts, repr(error))


def _meet_the_others(attempts: Attempts, cause: str) -> None:
    """Aborts the attempt, unless all ranks leave their bodies. Then collectives still work."""
    try:
        attempts.position.leavers.barrier_async().wait(_LEAVING_S)
    except driftsum.Error as error:
        raise driftsum.Aborted(cause) from error
