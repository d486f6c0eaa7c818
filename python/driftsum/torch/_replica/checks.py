"""Says which check watches which part of the script. All observe, and none reads its code."""

import contextlib
from collections.abc import Callable, Iterator, Sequence

from torch import nn
from torch.optim import Optimizer

from driftsum import ConfigError
from driftsum.torch._replica import batch_seeds
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.guard import Guard
from driftsum.torch._replica.habits import Habits, parameters_of
from driftsum.torch._replica.inputs import Inputs
from driftsum.torch._replica.layout import may_heal
from driftsum.torch._replica.outsiders import Teachers, TrainedOutsiders
from driftsum.torch._replica.update import DefaultUpdate
from driftsum.torch._state.carried import SharedState, Stateful, local

Check = contextlib.AbstractContextManager[None]


class Checks:
    def __init__(
        self,
        attempts: Attempts,
        model: nn.Module,
        optimizer: Optimizer,
        state: Sequence[Stateful],
        update: Callable[[], object],
        guard: Guard,
        shared: SharedState,
        peers: Sequence[int],
        check_loader: bool,
    ) -> None:
        self._attempts, self._guard, self._shared = attempts, guard, shared
        self._optimizer, self._check_loader = optimizer, check_loader
        stepped = update.schedulers if isinstance(update, DefaultUpdate) else []
        self.habits = Habits(model, optimizer, state, attempts.policy, stepped, check_loader)
        self.inputs = Inputs(attempts, model)
        is_default = isinstance(update, DefaultUpdate) and update.optimizers == [optimizer]
        self._default = update if isinstance(update, DefaultUpdate) else None
        self._trained = None if is_default else TrainedOutsiders(attempts, state)
        self.teachers = Teachers(attempts, state, peers) if len(peers) > 1 else None
        # A replacement skips the checks of the script alone, which that has passed already.
        self._is_founder = not attempts.comm._joined_late
        self._has_started = False
        self._updates = 0
        self._last_body: object = None

    def before_loop(self) -> None:
        attempts = self._attempts
        self.habits.check_optimized()
        self.inputs.forget()
        if self._is_founder and not self._has_started:
            facts = self._guard.state_facts()
            self.habits.check_start(facts, may_heal(attempts.comm, attempts.policy))
            attempts.sharded.reshard()
            self._guard.try_heal(self._shared)
            self._has_started = True

    def round_body(self, is_watched: bool) -> Iterator[Check]:
        """The costly checks run only if the body `is_watched`, which all ranks agree on."""
        if self.teachers:
            yield self.teachers.body(is_watched)
        may_have_nan = is_watched and self._attempts.policy.has_given_nan
        if may_have_nan and self._default and self._default.applies_nan():
            yield self._keeping_nan_out()
        yield self.habits.body()
        yield batch_seeds.body()
        if self._is_founder and not self._updates:
            yield self.habits.first_body()
        if self._trained:
            yield self._trained.body(is_watched)
        # A change to the weights that comes only in a later body would be made twice in a retry.
        body = self._updates, self._attempts.position.heals
        if not self._updates or body == self._last_body:
            yield self._guard.keeping_weights()
        self._last_body = body
        if self._check_loader:
            yield self.inputs.body()

    def round_update(self) -> contextlib.AbstractContextManager[object]:
        self._updates += 1
        return self._trained.update() if self._trained else contextlib.nullcontext()

    def after_update(self) -> None:
        if self._is_founder and self._updates == 1:
            # Most optimizers make their state in their first step.
            self._guard.try_heal(self._shared)
        if self._trained:
            self._trained.check_update()
            self._check_carried(self._trained.new_optimizers)

    @contextlib.contextmanager
    def _keeping_nan_out(self) -> Iterator[None]:
        """The update would ruin every replica's weights, and so their later checkpoints."""
        yield
        gradients = (it.grad for it in parameters_of(self._optimizer) if it.grad is not None)
        has_nan = any(local(it).isnan().any() for it in gradients)
        if has_nan and not self._attempts.is_aborted:
            self._attempts.position.refusal = ConfigError(
                "the gradients are NaN. This rank has caught up with the job, and got NaN for a "
                "gather between loops whose result the job has not kept. If the body uses that, "
                "put it in `state`, or get it from replica.record"
            )
            raise self._attempts.position.refusal

    def _check_carried(self, optimizers: list[Optimizer]) -> None:
        if not may_heal(self._attempts.comm, self._attempts.policy):
            return
        for it in optimizers:
            if it is not self._optimizer and not self._guard.carries(it):
                raise ConfigError(
                    f"`update` steps a second optimizer ({type(it).__name__}), whose state a "
                    "replacement would lack. Pass it in Replica's `state`"
                )
