"""What `Replica` does with the gradients, unless it is given an `update`."""

from collections.abc import Sequence

from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from driftsum.torch._state.carried import Stateful


class DefaultUpdate:
    """Steps the optimizer, through a `GradScaler` if `state` has one, and then its schedulers."""

    def __init__(self, optimizer: Optimizer, state: Sequence[Stateful]) -> None:
        self._optimizer, self._scalers = optimizer, scalers_in(state)
        # ReduceLROnPlateau needs a metric, so only the user's own `update` can step it.
        self.schedulers = [
            part
            for part in state
            if isinstance(part, LRScheduler) and not isinstance(part, ReduceLROnPlateau)
        ]

    def __call__(self) -> None:
        if self._scalers:
            self._scalers[0].step(self._optimizer)
            self._scalers[0].update()
        else:
            self._optimizer.step()
        for scheduler in self.schedulers:
            scheduler.step()


def scalers_in(state: Sequence[Stateful]) -> list[GradScaler]:
    return [part for part in state if isinstance(part, GradScaler) and part.is_enabled()]


def clear_scalers(state: Sequence[Stateful]) -> None:
    """A scaler remembers an aborted body's `unscale_`, and would refuse the next body's."""
    for scaler in scalers_in(state):
        scaler._per_optimizer_states.clear()
