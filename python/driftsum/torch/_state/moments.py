"""Undoes a body's changes to `optimizer.state`, which is too large to copy before every body."""

import contextlib
from collections.abc import Iterator
from typing import Any

from torch import Tensor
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
        moments.copy()
        return vars(optimizer).setdefault("state", moments.state)


class Moments:
    """One optimizer's state. It is copied to host memory when the body first asks for it."""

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
        if self._tables:
            now.copy()
        try:
            self.restore()
            yield
        finally:
            now.restore()
            if was_watched and now.state is self.state:
                self._watch()

    def copy(self) -> None:
        waiting = [self.state]
        while waiting:
            if isinstance(item := waiting.pop(), dict | list):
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
    found = dict.fromkeys([optimizer] if isinstance(optimizer, Optimizer) else [])
    for held in vars(optimizer).values():
        inner = held if isinstance(held, list) else [held]
        found |= dict.fromkeys(it for it in inner if isinstance(it, Optimizer))
    return [Moments(it) for it in found if "state" in vars(it)]
