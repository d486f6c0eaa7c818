"""Undoes a body's changes to an object that has no `state_dict` to say what its state is."""

import functools
import math
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from driftsum.torch._state.undo import deep_copy

_OF_ANY_MODULE = frozenset(vars(nn.Module()))
_CONTAINERS = dict, list, deque, tuple, set
_ARRAYS = Tensor, np.ndarray
# Their objects, and those that derive from them, are no helpers of a script's.
_FRAMEWORKS = frozenset({"torch", "lightning", "driftsum"})
# Up to these sizes a copy costs little.
_FEW_ITEMS, _FEW_ELEMENTS = 1 << 10, 1 << 16


class Attributes:
    """It covers tensors, arrays and whatever has a `state_dict`, in containers and helpers too."""

    def __init__(self, owners: list[Any], left_out: Iterable[object]) -> None:
        self._owners, self._left_out = owners, list(left_out)
        self._constants: list[tuple[Any, object]] = []

    def find_constants(self, saved: object) -> None:
        """A large table is taken for one until it changes, if nothing in `saved` has its size."""
        sizes = {size for it in _walk([saved], set()) for size in _sizes(it)}
        seen, self._constants = set(map(id, (*self._owners, *self._left_out))), []
        for it in _walk([it for own in self._own() for it in own.values()], seen):
            few = _FEW_ELEMENTS if isinstance(it, _ARRAYS) else _FEW_ITEMS
            if max(own := _sizes(it), default=0) > few and own[-1] not in sizes:
                self._constants.append((it, _stamp(it)))

    def note(self) -> Callable[[], None]:
        self._constants = [(it, stamp) for it, stamp in self._constants if _stamp(it) == stamp]
        seen = set(map(id, (*self._owners, *self._left_out, *(it for it, _ in self._constants))))
        owns = self._own()
        undos: list[Callable[[], object]] = [
            functools.partial(vars(owner).update, own)
            for owner, own in zip(self._owners, owns, strict=True)
        ]
        undos += filter(None, map(_note, _walk([it for own in owns for it in own.values()], seen)))

        def undo_all() -> None:
            for it in undos:
                it()

        return undo_all

    def _own(self) -> list[dict[str, Any]]:
        return [
            {name: it for name, it in vars(owner).items() if name not in _OF_ANY_MODULE}
            for owner in self._owners
        ]


def count_arrays(saved: object) -> int:
    return sum(isinstance(it, _ARRAYS) for it in _walk([saved], set()))


def _walk(items: list[Any], seen: set[int]) -> Iterator[Any]:
    while items:
        if isinstance(it := items.pop(), str | int | float) or id(it) in seen:
            continue
        seen.add(id(it))
        yield it
        if isinstance(it, _CONTAINERS):
            items += it.values() if isinstance(it, dict) else it
        elif _is_helper(it):
            items.append(vars(it))


def _is_helper(it: object) -> bool:
    """An object of the script's own class, or one of a library's that holds tensors."""
    if type(it) is SimpleNamespace:
        return True
    packages = [(it.__module__ or "").partition(".")[0] for it in type(it).__mro__]
    if packages[0] in sys.stdlib_module_names or _FRAMEWORKS.intersection(packages):
        return False
    if _has_state_dict(it) or type(it).__dictoffset__ == 0 or isinstance(it, type):
        return False
    if "-packages" not in str(getattr(sys.modules.get(type(it).__module__), "__file__", "")):
        return True
    return any(isinstance(_first(own), (*_ARRAYS, nn.Module)) for own in vars(it).values())


def _first(it: Any) -> Any:
    if isinstance(it, _CONTAINERS):
        return next(iter(it.values() if isinstance(it, dict) else it), None)
    return it


def _has_state_dict(it: object) -> bool:
    return hasattr(type(it), "state_dict") and hasattr(type(it), "load_state_dict")


def _sizes(it: Any) -> tuple[int, ...]:
    """Its length, and last the number of its elements."""
    if type(it) is np.ndarray or (type(it) is Tensor and not it.is_nested):
        return *it.shape[:1], math.prod(it.shape)
    return (len(it),) if isinstance(it, _CONTAINERS) else ()


def _stamp(it: Any) -> object:
    return _sizes(it), type(it) is Tensor and not it.is_inference() and it._version


def _note(it: Any) -> Callable[[], object] | None:
    if isinstance(it, dict | set | list | deque):
        return functools.partial(_refill, it, dict(it) if isinstance(it, dict) else list(it))
    if type(it) is Tensor and it.layout is torch.strided and not it.requires_grad:
        return functools.partial(_rewrite, it, it.clone())
    if type(it) is np.ndarray and it.flags.writeable:
        return functools.partial(np.copyto, it, it.copy())
    if _has_state_dict(it):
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
