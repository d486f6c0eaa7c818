"""Undoes a body's changes to an object that has no `state_dict` to say what its state is."""

import functools
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from driftsum.torch._state.undo import deep_copy

_OF_ANY_MODULE = frozenset(vars(nn.Module()))


def note_attributes(owners: list[Any], left_out: Iterable[object]) -> Callable[[], None]:
    """It covers tensors, arrays and whatever has a `state_dict`, also in plain containers."""
    undos: list[Callable[[], object]] = []
    seen = set(map(id, (*owners, *left_out)))
    items: list[Any] = []
    for owner in owners:
        own = {name: it for name, it in vars(owner).items() if name not in _OF_ANY_MODULE}
        undos.append(functools.partial(vars(owner).update, own))
        items += own.values()
    while items:
        if isinstance(it := items.pop(), str | int | float) or id(it) in seen:
            continue
        seen.add(id(it))
        if isinstance(it, dict | list | deque | tuple):
            items += it.values() if isinstance(it, dict) else it
        if undo := _note(it):
            undos.append(undo)

    def undo_all() -> None:
        for it in undos:
            it()

    return undo_all


def _note(it: Any) -> Callable[[], object] | None:
    if isinstance(it, dict | set | list | deque):
        return functools.partial(_refill, it, dict(it) if isinstance(it, dict) else list(it))
    if type(it) is Tensor and it.layout is torch.strided and not it.requires_grad:
        return functools.partial(_rewrite, it, it.clone())
    if type(it) is np.ndarray and it.flags.writeable:
        return functools.partial(np.copyto, it, it.copy())
    if hasattr(type(it), "state_dict") and hasattr(type(it), "load_state_dict"):
        state = deep_copy(it.state_dict())
        return lambda: it.load_state_dict(deep_copy(state))
    return None


def _refill(container: Any, items: Any) -> None:
    container.clear()
    if isinstance(container, dict):
        # A `Counter`'s own `update` adds.
        for key, it in items.items():
            container[key] = it
    else:
        (container.update if isinstance(container, set) else container.extend)(items)


def _rewrite(tensor: Tensor, before: Tensor) -> None:
    """An expanded tensor can't be written to, and so is unchanged."""
    if tensor.shape == before.shape and not tensor.equal(before):
        with torch.inference_mode():
            tensor.data.copy_(before)
