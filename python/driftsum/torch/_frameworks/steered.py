"""`Replica`'s loop, with pauses in which a framework's own code runs."""

import contextlib
import enum
import logging
import math
import time
from collections.abc import Callable, Generator, Iterator

import numpy as np

import driftsum
from driftsum.torch._replica import leaving
from driftsum.torch._replica.attempts import IDLE_S
from driftsum.torch._replica.training import Training
from driftsum.torch._state.undo import Undo

COMMITTED, ABORTED = -1, -2
"""What the loop yields after a body. In a body it yields the iteration's number."""


class Standing(enum.IntEnum):
    """How far a rank's state can be trusted, though it has missed no commit."""

    UNRESUMED = enum.auto()
    """A replacement that has skipped the checkpoint, in a job that has yet to commit."""
    NEW = enum.auto()
    """Any other replacement in such a job."""
    CUT_OFF = enum.auto()
    """It has gone through a framework's hooks without the others."""
    SOUND = enum.auto()


class _Collected(BaseException):
    """The script has ended in a pause."""


class Steered(Training):
    trains = False
    """Whether the next body computes gradients. If not, it is no iteration of the model's."""
    place = 0
    """A number for where the framework is."""
    standing = Standing.SOUND
    needs_all = False
    """Whether the next body must wait for every rank."""
    replays: Callable[[], bool]
    """Whether this rank has to run its epoch's first lines before the next body."""
    replayers: list[int]
    """The ranks that do, if this is one of several."""
    _deadline = math.inf

    def loop(self, count: int, name: str, function: object) -> Generator[int, None, None]:
        with contextlib.suppress(_Collected):
            yield from super().loop(count, name, function)

    def _attempt(
        self, count: int, updates: int, exits: leaving.Leaving
    ) -> Generator[int, None, bool]:
        self._has_body = False
        has_committed = yield from super()._attempt(count, updates, exits)
        has_updated = has_committed and self.trains
        if has_committed:
            self.standing = Standing.SOUND
        if self._has_body and not exits.has_left:
            try:
                yield COMMITTED if has_committed else ABORTED
            except GeneratorExit:
                raise _Collected from None
        return has_updated

    def _can_hide_body(self) -> bool:
        return self.trains

    def _join(self, **votes: int) -> dict[str, tuple[int, int]] | None:
        attempts, replays, self.replayers = self.attempts, self.replays(), []
        bounds = super()._join(
            **votes,
            replays=replays,
            standing=self.standing,
            place=self.place,
            waits=self.needs_all and 1 + (time.monotonic() > self._deadline),
        )
        if bounds is None:
            return None
        worst, best = bounds["standing"]
        if best == Standing.UNRESUMED:
            raise driftsum.StateLost("every rank that had read the checkpoint is gone. Start again")
        if worst < best:
            if self.standing < best:
                attempts.at_commit(attempts.give_up)
            return None
        if len(set(bounds["place"])) > 1:
            raise driftsum.Diverged("the ranks are at different places in the framework's loop")
        if self._must_wait(bounds["waits"][1]):
            return None
        if bounds["replays"][1]:
            flags = np.zeros(attempts.comm.world_size, np.uint8)
            flags[attempts.comm.rank] = replays
            attempts.together(lambda: attempts.position.world.all_reduce(flags, op="max"))
            if replays and len(ranks := np.flatnonzero(flags).tolist()) > 1:
                self.replayers = ranks
        return bounds

    def hand_on(self) -> None:
        """Makes empty attempts until a rank that stays has the state."""
        attempts, self.going_back.is_leaving = self.attempts, True
        while attempts.position.has_state and self.going_back.is_leaving:
            list(self._attempt(0, 0, leaving.Leaving(attempts)))

    def _must_wait(self, waits: int) -> bool:
        """`waits` is 1 if any rank needs all, and 2 if it has waited for `timeout`."""
        absent = sorted(self.attempts.policy.absent) if waits else []
        if not absent:
            self._deadline = math.inf
            return False
        text = f"this step or evaluation needs all ranks, and so waits for ranks {absent}"
        if waits > 1:
            raise driftsum.Incomplete(f"{text}. They have stayed out for `timeout`", ranks=absent)
        if self._deadline == math.inf:
            self._deadline = time.monotonic() + self.attempts.comm._native.timeout_s()
            logging.getLogger("driftsum").warning(text)
        time.sleep(IDLE_S)
        return True

    @contextlib.contextmanager
    def _round_body(self, undo: Undo, is_last: bool, is_watched: bool) -> Iterator[None]:
        self._has_body = True
        if self.trains:
            with super()._round_body(undo, is_last, is_watched):
                yield
            return
        policy = self.attempts.policy
        # As in `record`, a call that needs an absent rank raises, and isn't refused beforehand.
        policy.is_recording = True
        try:
            self.body.spread_initial_weights(undo)
            yield
            self.fence()
        finally:
            policy.is_recording = False

    def _apply(self) -> None:
        if self.trains:
            super()._apply()
