"""What `Replica` does with the gradients, unless it is given an `update`."""

from collections.abc import Callable, Sequence

import torch
from torch.amp.grad_scaler import GradScaler, OptState
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.optim.optimizer import _global_optimizer_pre_hooks

from driftsum import ConfigError
from driftsum.torch._replica.habits import parameters_of
from driftsum.torch._state.carried import Stateful


class DefaultUpdate:
    """Steps every optimizer, through a `GradScaler` if `state` has one, and then the schedulers."""

    def __init__(self, optimizer: Optimizer, state: Sequence[Stateful]) -> None:
        optimizers, self.scalers = optimizers_in(optimizer, state), scalers_in(state)
        # A wrapper, such as Lookahead, steps the optimizer in it.
        wrapped = {id(it) for outer in optimizers for it in vars(outer).values() if it is not outer}
        self.optimizers = [it for it in optimizers if id(it) not in wrapped]
        owned = [set(parameters_of(it)) for it in self.optimizers]
        if sum(map(len, owned)) > len(set().union(*owned)):
            raise ConfigError(
                "two optimizers have a parameter in common, and Replica would step both. Pass an "
                "update= that steps those which it should"
            )
        for part in state:
            if _is_unknown_scheduler(part, optimizers):
                raise ConfigError(
                    f"{type(part).__name__} in `state` is no LRScheduler, so Replica can't know "
                    "when to step it. Pass an update= that steps both, or update=optimizer.step if "
                    "the script steps it between loops"
                )
        # One may also step another from a hook, or through any object of its own.
        self._stepped = stepped = set[int]()
        for it in self.optimizers[1:]:
            it.register_step_pre_hook(lambda own, *_: stepped.add(id(own)))
        # ReduceLROnPlateau needs a metric, so only the user's own `update` can step it.
        self.schedulers = [
            part
            for part in state
            if isinstance(part, LRScheduler) and not isinstance(part, ReduceLROnPlateau)
        ]

    def applies_nan(self) -> bool:
        """Whether that is sure. A scaler, a hook or another's `step` may drop such gradients."""
        code: list[object] = [*_global_optimizer_pre_hooks.values()]
        for it in self.optimizers:
            code += [it.step, *getattr(it, "_optimizer_step_pre_hooks", {}).values()]
        packages = {str(getattr(it, "__module__", "")).partition(".")[0] for it in code}
        return not self.scalers and packages <= {"torch", "driftsum"}

    def __call__(self) -> None:
        # A scaler refuses an optimizer that has no gradient, as when two take turns.
        fed = [it for it in self.optimizers if _has_gradients(it) or not self.scalers]
        self._stepped.clear()
        for optimizer in fed or self.optimizers:
            if id(optimizer) not in self._stepped:
                self.scalers[0].step(optimizer) if self.scalers else optimizer.step()
        if self.scalers:
            self.scalers[0].update()
        for scheduler in self.schedulers:
            scheduler.step()


def _is_unknown_scheduler(part: Stateful, optimizers: list[Optimizer]) -> bool:
    if isinstance(part, Optimizer | LRScheduler) or not callable(getattr(part, "step", None)):
        return False
    return any(it is own for it in getattr(part, "__dict__", {}).values() for own in optimizers)


def _has_gradients(optimizer: Optimizer) -> bool:
    return any(it.grad is not None for it in parameters_of(optimizer))


def optimizers_in(first: Optimizer, state: Sequence[Stateful]) -> list[Optimizer]:
    return list(dict.fromkeys([first, *(it for it in state if isinstance(it, Optimizer))]))


def share_unscaling(
    state: Sequence[Stateful],
    optimizers: Sequence[Optimizer],
    take: Callable[[torch.Tensor], object],
) -> None:
    """With one replica's gradients, all `take` its word on whether it has unscaled them."""
    for scaler in scalers_in(state):
        if scaler._scale is None:
            scaler._lazy_init_scale_growth_tracker(next(parameters_of(optimizers[0])).device)
        for optimizer in optimizers:
            own = scaler._per_optimizer_states[id(optimizer)]
            found = sum(it.item() for it in own["found_inf_per_device"].values())
            flags = [own["stage"] is OptState.UNSCALED, found]
            take(word := torch.tensor(flags, dtype=torch.float32, device="cpu"))
            own["stage"] = OptState.UNSCALED if word[0] else OptState.READY
            own["found_inf_per_device"] = {word.device: word[1]} if word[0] else {}


def scalers_in(state: Sequence[Stateful]) -> list[GradScaler]:
    return [part for part in state if isinstance(part, GradScaler) and part.is_enabled()]


def clear_scalers(state: Sequence[Stateful]) -> None:
    """A scaler remembers an aborted body's `unscale_`, and would refuse the next body's."""
    for scaler in scalers_in(state):
        scaler._per_optimizer_states.clear()
