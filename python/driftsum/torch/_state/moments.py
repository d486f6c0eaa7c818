"""Undoes a body's changes to `optimizer.state`, which is too large to copy before every body.

A body can reach it in two ways. It asks the optimizer, and all is copied then. Or the script has
kept a reference to a part, which is copied before the body.
"""

import contextlib
import functools
import sys
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch import Tensor
from torch.distributed.tensor import DTensor
from torch.optim import Optimizer

from driftsum.torch._state.carried import has_values, local, write

# By the id of each optimizer whose `state` has been taken away for the length of a body.
_watching: dict[int, "Moments"] = {}


class _FirstUse:
    """Python asks this attribute of the class only while an optimizer has no `state` of its own."""

    def __get__(self, optimizer: Optimizer | None, _: type) -> Any:
        if optimizer is None:
            return self
        if not (moments := _watching.pop(id(optimizer), None)):
            raise AttributeError("state")
        moments.copy([moments.state])
        return vars(optimizer).setdefault("state", moments.state)


class Moments:
    """One optimizer's state. Its copies are in host memory."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer, self.state = optimizer, optimizer.state
        self._tables: list[tuple[Any, Any]] = []
        self._values: list[tuple[Tensor, Tensor]] = []

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        self._watch()
        try:
            yield
        finally:
            self._unwatch()

    @contextlib.contextmanager
    def as_before(self) -> Iterator[None]:
        """Round a save, whose reading takes no copy."""
        was_watched, now = self._unwatch(), Moments(self._optimizer)
        now.copy(it for it, _ in (*self._tables, *self._values))
        try:
            self.restore()
            yield
        finally:
            now.restore()
            if was_watched and now.state is self.state:
                self._watch()

    def copy(self, parts: Iterable[Any]) -> None:
        """An earlier copy of any of them stays."""
        waiting, seen = list(parts), {id(it) for it, _ in (*self._tables, *self._values)}
        while waiting:
            if id(item := waiting.pop()) in seen:
                continue
            seen.add(id(item))
            if isinstance(item, dict | list):
                self._tables.append((item, dict(item) if isinstance(item, dict) else list(item)))
                waiting += item.values() if isinstance(item, dict) else item
            elif isinstance(item, Tensor) and has_values(local(item)):
                self._values.append((item, local(item).to("cpu", copy=True)))

    def restore(self) -> None:
        self._optimizer.state = self.state
        for table, entries in self._tables:
            table.clear()
            table.update(entries) if isinstance(table, dict) else table.extend(entries)
        for tensor, before in self._values:
            if local(tensor).shape == before.shape:
                write(tensor, before)
            else:
                tensor.data = before.to(tensor.device)

    def _watch(self) -> None:
        if "state" not in vars(Optimizer):
            Optimizer.state = _FirstUse()  # type: ignore[assignment]
        _watching[id(self._optimizer)] = self
        del vars(self._optimizer)["state"]

    def _unwatch(self) -> bool:
        vars(self._optimizer).setdefault("state", self.state)
        return _watching.pop(id(self._optimizer), None) is not None


def moments_of(optimizer: Optimizer) -> list[Moments]:
    """Of the optimizer, and of those that it wraps."""
    held = (it for own in vars(optimizer).values() for it in (own if type(own) is list else [own]))
    found = dict.fromkeys(it for it in (optimizer, *held) if isinstance(it, Optimizer))
    return [_before_a_body(it) for it in found if "state" in vars(it)]


def _before_a_body(optimizer: Optimizer) -> Moments:
    kept = list(_kept_elsewhere(vars(optimizer), ["state"]))
    (moments := Moments(optimizer)).copy(kept)
    return moments


def _kept_elsewhere(table: Any, keys: Iterable[Any]) -> Iterator[Any]:
    """The outermost of its parts to which anything else refers."""
    for key in keys:
        references = _references(table, key)
        item = table[key]
        if isinstance(item, dict | list | Tensor):
            if references > _alone(False)[0] or (isinstance(item, Tensor) and _has_alias(item)):
                yield item
            elif not isinstance(item, Tensor):
                yield from _kept_elsewhere(
                    item, item if isinstance(item, dict) else range(len(item))
                )


def _references(table: Any, key: Any) -> int:
    return sys.getrefcount(table[key])


def _has_alias(tensor: Tensor) -> bool:
    """A view, `detach()`, `numpy()` and `to_local()` all lead to its memory."""
    if isinstance(tensor, DTensor):
        if sys.getrefcount(tensor._local_tensor) > _alone(False)[0]:
            return True
        tensor = tensor._local_tensor
    return has_values(tensor.data) and _users(tensor) > _alone(tensor._base is not None)[1]


def _users(tensor: Tensor) -> int:
    count: int = torch._C._storage_Use_Count(tensor.untyped_storage()._cdata)
    return count + (0 if tensor._base is None else sys.getrefcount(tensor._base))


@functools.cache
def _alone(is_view: bool) -> tuple[int, int]:
    """The counts of a tensor that only one table has. They depend on Python and on PyTorch."""
    table = [torch.ones(1, device="cpu")[:] if is_view else torch.ones(1, device="cpu")]
    return _references(table, 0), _users(table[0])
