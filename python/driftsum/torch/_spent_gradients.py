"""Notices a step after a loop that would apply the last update's gradients again.

They stay in the model, since a script may read them. It may also step there with gradients of
its own, and if it writes those through `.data`, only their values show that.
"""

import contextlib
import functools
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from driftsum import ConfigError
from driftsum.torch import _digest
from driftsum.torch._policy import Phase, Policy
from driftsum.torch._refusals import has_gradient, is_idle
from driftsum.torch._state import Stateful, groups_of, has_values, local


class SpentGradients:
    def __init__(self, optimizer: Optimizer, state: Sequence[Stateful], policy: Policy) -> None:
        self._policy = policy
        self._optimizers = [it for it in (optimizer, *state) if isinstance(it, Optimizer)]
        self._has_stepped = [False] * len(self._optimizers)
        self._spent: dict[int, list[tuple[weakref.ref[object], int, int, str]]] = {}
        for index, it in enumerate(self._optimizers):
            it.register_step_pre_hook(functools.partial(self._before_step, index))

    @contextlib.contextmanager
    def update(self, is_last: bool) -> Iterator[None]:
        """Only a loop's last update is worth a digest."""
        self._has_stepped, self._spent = [False] * len(self._optimizers), {}
        yield
        for index, optimizer in enumerate(self._optimizers):
            if is_last and self._has_stepped[index]:
                gradients = (it.grad for it in _with_gradients(optimizer))
                self._spent[index] = [
                    (weakref.ref(_memory_of(it)), id(it), it._version, _digest.digest(it))
                    for it in gradients
                    if it is not None
                ]

    def _before_step(
        self, index: int, optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> None:
        self._has_stepped[index] = True
        if self._policy.phase is not Phase.BETWEEN or index not in self._spent:
            return
        # The first argument is the optimizer. A closure computes gradients within the step.
        has_closure = any(map(callable, (*arguments[1:], *options.values())))
        if not (has_closure or is_idle(optimizer)) and self._are_spent(index):
            raise ConfigError(
                "this step would apply the last iteration's gradients again: Replica has stepped "
                "the optimizer already. Take optimizer.step() out, or give it new gradients"
            )

    def _are_spent(self, index: int) -> bool:
        parameters, spent = _with_gradients(self._optimizers[index]), self._spent[index]
        # The capture of a CUDA graph runs nothing, and allows no reading.
        if any(it.is_cuda for it in parameters) and torch.cuda.is_current_stream_capturing():
            return False
        is_same = len(parameters) == len(spent) and all(
            (it := parameter.grad) is not None
            and _memory_of(it) is memory()
            and [id(it), it._version, _digest.digest(it)] == marks
            for parameter, (memory, *marks) in zip(parameters, spent, strict=True)
        )
        return is_same and any(map(has_gradient, parameters))


def _memory_of(gradient: Tensor) -> object:
    """A weak reference to the gradient itself would make `Module.to` fail for a sharded model."""
    if has_values(part := local(gradient)):
        return part.untyped_storage()
    # It is sparse, or an empty shard.
    return getattr(gradient, "_local_tensor", gradient)


def _with_gradients(optimizer: Optimizer) -> list[Tensor]:
    return [it for group in groups_of(optimizer) for it in group["params"] if it.grad is not None]
