"""What follows when a rank leaves the body of a `for` loop.

Python shows a generator no difference between `break` and an exception, and can't go back into the
loop. Nor can the generator raise, since it is only being collected. So the ranks decide by what
each has observed, before the script's next line runs:

- If all leave in an attempt that commits, the loop has ended.
- After an abort they make empty attempts. The loop has ended if no rank is still in it, and some
  rank had only real results when it left. A replacement takes their word for it, once one of them
  has come to its next call or to a clean exit. If they all fail instead, it trains on.
- Otherwise those that have left must fail, and be restarted. But first they pass their state on.
  The last replica saves it if no other comes for it.
  If nothing restarts them, their scripts may save it, and fail only at their end.
"""

import contextlib
import enum
import logging
import sys
import time

import numpy as np

import driftsum
from driftsum._native import running_time
from driftsum.torch._replica.attempts import IDLE_S, Attempts
from driftsum.torch._replica.position import IN_DOUBT, USE_STOP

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
        self._is_waiting = self._is_plain = self._needs_word = False
        self._must_save = self._has_saved = False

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
            # With `max_missing`, a rank that took long to give its word would be dropped.
            needs_word = not (bounds["has_left"][0] or attempts.policy.may_lose_replicas)
            attempts.at_commit(self._end_on_a_word if needs_word else self._end)
            return True
        comm = attempts.comm
        may_wait = (comm.replica_size or 1) < comm.world_size and comm._native.is_restarted()
        if bounds["has_left"][0] and not may_wait:
            attempts.at_commit(self._end_in_doubt)
            return True
        is_needed, is_late = attempts.ask_who_keeps(self.has_left, running_time() > self._deadline)
        if self.has_left and (self._has_saved or not (is_needed and may_wait)):
            attempts.at_commit(self._fail)
            return True
        if is_needed and is_late:
            attempts.at_commit(lambda: setattr(self, "_must_save", True))
        if self.has_left and not self._is_waiting:
            self._is_waiting = True
            _log.warning(
                "rank %d has left its loop by `break` or an exception, which the job can't follow. "
                "It waits until another replica has its state, and will then fail",
                comm.rank,
            )
        time.sleep(IDLE_S)
        return True

    def after_attempt(self) -> None:
        if self._must_save:
            self._must_save, self._has_saved = False, self.has_left
            self._attempts.comm._native.save_now()
        needs_word, self._needs_word = self._needs_word, False
        if needs_word and self._exchange_word():
            self._end()

    def give_up(self, error: BaseException) -> None:
        """The ranks could not decide, as for lack of a quorum."""
        if self._stance is _Stance.HAS_LEFT:
            self._position.end(self._attempts.updates.value, is_abandoned=True)
            self._position.follows_a_break = True
        else:
            self._refuse().__cause__ = error

    def _end(self) -> None:
        history = self._position.history
        self._attempts.end_loop()
        self._position.follows_a_break = True
        # It was no exception if a rank that was sure comes to the next loop.
        history.is_hearsay = self._stance is not _Stance.HAS_LEFT
        if self._is_plain:
            history.plain_breaks.append(tuple(self._position.here))

    def _end_on_a_word(self) -> None:
        def give() -> None:
            policy.before_call = position.before_exit = lambda: None
            if not self._exchange_word():
                raise self._refuse()

        def give_unless_failing() -> None:
            if not isinstance(sys.exc_info()[1], Exception | KeyboardInterrupt):
                with contextlib.suppress(driftsum.ConfigError):
                    give()

        policy, position = self._attempts.policy, self._position
        self._needs_word = not self.has_left
        if self.has_left:
            self._end()
            policy.before_call, position.before_exit = give, give_unless_failing

    def _exchange_word(self) -> bool:
        """Whether a rank that was sure is still there. If that can't be learnt, it may be."""
        comm, policy = self._attempts.comm, self._attempts.policy
        ranks, is_sure = set(range(comm.world_size)), self._stance is _Stance.HAS_LEFT
        while True:
            try:
                group = comm.group(sorted(ranks), name="replica's word on a break")
                group.all_reduce(word := np.array([is_sure], np.uint8), op="max")
                return bool(word[0])
            except driftsum.Error as error:
                lost = policy.whole_replicas(error.ranks) & ranks
                if not (isinstance(error, driftsum.Incomplete) and lost) or comm.rank in lost:
                    return True
                ranks -= lost

    def _end_in_doubt(self) -> None:
        # The job's own checkpoints keep the loop open.
        self._attempts.on_pre_empted()
        self._attempts.end_loop()
        self._position.history.is_in_doubt = True
        _log.error("%s", IN_DOUBT)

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
            text = IN_DOUBT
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
