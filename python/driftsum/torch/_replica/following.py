"""A replica that was left out replays the default update, from another replica's gradients.

A record has all of the state but the parameters and the optimizers' own tensors, which the follower
computes. It then compares all that replicas share with the recorder's digest. So whatever else a
script's update may read, a replay that has gone wrong is never used: the job heals from then on.
"""

import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterator
from typing import Any

from torch import Tensor, nn

from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.guard import Guard
from driftsum.torch._replica.habits import parameters_of
from driftsum.torch._replica.update import DefaultUpdate, share_unscaling
from driftsum.torch._state.carried import SharedState, Stateful
from driftsum.torch._state.digest import number_of

# A loop doesn't end this soon after a replica was left out, which would then lack the final state.
_AWAITED_S = 10.0


class Following:
    def __init__(
        self,
        attempts: Attempts,
        model: nn.Module,
        update: DefaultUpdate,
        state: list[Stateful],
        shared: SharedState,
        guard: Guard,
    ) -> None:
        self._attempts, self._position, self._model = attempts, attempts.position, model
        self._update, self._state, self._shared, self._guard = update, state, shared, guard
        self._read = SharedState(model, [*update.optimizers, *update.scalers, self])
        self._is_on, self._recorded_in, self._lost_at = True, self._position.here, -math.inf
        self.is_update_due: Callable[[], bool] = bool
        self.on_replayed: Callable[[], object] = bool
        attempts.comm.share_updates(self._record, self._replay, self._after)
        attempts.comm._native.set_following(False)

    @contextlib.contextmanager
    def loop(self) -> Iterator[None]:
        """Elsewhere one rank may work alone, as in a recorded function, and must be waited for."""
        self._attempts.comm._native.set_following(self._is_on)
        try:
            yield
        finally:
            self._attempts.comm._native.set_following(False)

    def votes(self) -> dict[str, int]:
        return {"follows": self._is_on, "awaits": time.monotonic() < self._lost_at + _AWAITED_S}

    def delays_end(self, bounds: dict[str, tuple[int, int]]) -> bool:
        """Whether a loop that is done must wait for a replica. All ranks get the same answer."""
        attempts, history = self._attempts, self._position.history
        out = {it // (attempts.comm.replica_size or 1) for it in attempts.policy.absent}
        is_recent = out and (bounds["awaits"][1] or out - history.passed_by_absent.keys())
        return bool(is_recent and self._is_on and not bounds["told"][1])

    def hear(self, bounds: dict[str, tuple[int, int]]) -> None:
        if self._is_on and not bounds["follows"][0]:
            self._stop()
        absent = set(self._position.history.passed_by_absent)

        def note_commit() -> None:
            history = self._position.history
            history.lacks_followers = self._is_on and bool(history.passed_by_absent)
            if history.passed_by_absent.keys() - absent:
                self._lost_at = time.monotonic()

        self._attempts.at_commit(note_commit)

    def state_dict(self) -> list[Any]:
        """The gradients, and whether the body has unscaled them."""
        share_unscaling(self._state, self._update.optimizers, (words := list[Tensor]()).append)
        return [[it.grad for it in self._optimized()], words]

    def load_state_dict(self, state: list[Any]) -> None:
        for parameter, gradient in zip(self._optimized(), state[0], strict=True):
            parameter.grad = gradient
        words = iter(state[1])
        share_unscaling(self._state, self._update.optimizers, lambda it: it.copy_(next(words)))

    def _record(self) -> list[Any] | None:
        self._recorded_in = self._position.here
        # The first body gives all replicas the first one's weights.
        if not self._attempts.updates.value:
            return None
        self._attempts.sharded.reshard()
        return self._read.save(but=self._computed()) if self.is_update_due() else []

    def _after(self) -> list[Any] | None:
        """A follower must itself run the script's lines between two loops."""
        if self._position.here != self._recorded_in or self._position.is_torn:
            return None
        return [
            self._position.state_dict(),
            self._shared.save(but=self._computed()),
            self._digest(),
        ]

    def _replay(self, read: list[Any], after: list[Any]) -> None:
        position, (place, state, digest) = self._position, after
        # A process that is behind in its script takes the state again once it has caught up.
        if not position.has_state:
            return
        position.heals, position.healed_at = position.heals + 1, self._attempts.comm.committed
        try:
            with position.changing_state():
                if read:
                    self._read.load(read, self._computed())
                    self._update()
                position.load_state_dict(place)
                self._shared.load(state, self._computed())
            if not position.job and self._digest() == digest:
                self.on_replayed()
                self._attempts.comm._native.allow_save_of_loaded()
                return
            cause = "the result differs, so the script changes weights outside the default update"
        except Exception as error:
            cause = repr(error)
        logging.getLogger("driftsum").warning(
            "rank %d can't replay an update, so from now on late replicas are waited for: %s",
            *(self._attempts.comm.rank, cause),
        )
        position.has_state = False
        self._stop()

    def _stop(self) -> None:
        self._is_on = False
        self._attempts.comm._native.set_following(False)

    def _optimized(self) -> list[Tensor]:
        return [it for own in self._update.optimizers for it in parameters_of(own)]

    def _computed(self) -> list[Tensor]:
        """In the same order on all ranks."""
        owners = [(own, it) for own in self._update.optimizers for it in parameters_of(own)]
        tables = [own.state.get(it, {}) for own, it in owners]
        moments = (table[name] for table in tables for name in sorted(table, key=str))
        return [*self._model.parameters(), *(it for it in moments if isinstance(it, Tensor))]

    def _digest(self) -> int:
        return number_of(self._guard.facts(is_start=False))
