"""The plain numbers in which a script's callbacks count, and that no checkpoint holds.

Before each body the ranks tell each other of those that training has changed. A replacement takes
the job's value of each, or its own rank's last if the ranks have ever differed in that.
"""

import pickle
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor

from driftsum.torch._frameworks.team import Team

_Key = tuple[str, str]
"""An owner and its attribute."""


def is_scripts(owner: object, base: type) -> bool:
    """Whether it derives from no other class of the framework's than `base`."""
    package = base.__module__.partition(".")[0]
    own = (it for it in type(owner).__mro__ if it not in base.__mro__)
    return isinstance(owner, base) and all(it.__module__.partition(".")[0] != package for it in own)


class Numbers:
    def __init__(self, owners: Iterable[object], team: Team, device: Any) -> None:
        self._team, self._device = team, device
        self._owners: dict[str, object] = {}
        seen = Counter[str]()
        for it in owners:
            seen[name := type(it).__name__] += 1
            self._owners[f"{name} {seen[name]}"] = it
        self._first = self._values()
        self._changed: frozenset[_Key] = frozenset()
        self._differing: frozenset[_Key] = frozenset()
        self._copies: dict[int, dict[_Key, Any]] = {}

    def share(self) -> None:
        """All ranks call it, since only some may have callbacks."""
        own = self._news()
        answers = self._team.exchange("the script's counters", pickle.dumps(own) if own else b"")
        tables: dict[bytes, Any] = {it: pickle.loads(it) if it else {} for it in set(answers)}
        self._copies = self._copies | {
            rank: tables[it] for rank, it in zip(self._team.ranks, answers, strict=True)
        }
        keys = {key for it in tables.values() for key in it}
        self._differing |= {
            key for key in keys if any(_differ(it.get(key), own.get(key)) for it in tables.values())
        }

    def note(self) -> Callable[[], None]:
        fields = dict(vars(self))
        before = [
            (vars(owner), name, it, _plain(it))
            for owner in self._owners.values()
            for name, it in vars(owner).items()
            if it is None or _is_number(it)
        ]

        def undo() -> None:
            vars(self).update(fields)
            for attributes, name, it, value in before:
                if _differ(_plain(it), value):
                    _fill(it, value)
                if it is not None or _is_number(attributes.get(name)):
                    attributes[name] = it

        return undo

    def save(self) -> Any:
        """A file gets only what all ranks agree on, and so no reading of a clock."""
        common = {key: it for key, it in self._news().items() if key not in self._differing}
        if not self._team._comm._native.saves_to_file():
            return common, list(self._differing), self._copies
        if len(self._copies) < 2:
            common = {key: it for key, it in common.items() if type(it) is not float}
        return common, [], {}

    def load(self, saved: Any) -> None:
        common, differing, self._copies = saved
        self._differing, own = frozenset(differing), self._copies.get(self._team.rank, {})
        values = common | {key: own[key] for key in differing if key in own}
        self._changed = frozenset(values)
        for (owner, name), it in values.items():
            if owner in self._owners:
                attributes = vars(self._owners[owner])
                if not _fill(attributes.get(name), it):
                    attributes[name] = self._restored(it)

    def _restored(self, value: Any) -> Any:
        if not isinstance(value, tuple):
            return value
        tensor, is_on_cpu = value
        return tensor.to("cpu" if is_on_cpu else self._device, copy=True)

    def _values(self) -> dict[_Key, Any]:
        return {
            (key, name): _plain(it)
            for key, owner in self._owners.items()
            for name, it in vars(owner).items()
            if _is_number(it)
        }

    def _news(self) -> dict[_Key, Any]:
        values = self._values()
        self._changed |= {key for key, it in values.items() if _differ(it, self._first.get(key))}
        return {key: it for key, it in values.items() if key in self._changed}


def _plain(it: Any) -> Any:
    return (it.detach().to("cpu", copy=True), it.is_cpu) if type(it) is Tensor else it


def _fill(tensor: Any, value: Any) -> bool:
    """In place if it fits, since another object may have the same tensor."""
    fits = type(tensor) is Tensor and isinstance(value, tuple)
    if fits := fits and (tensor.shape, tensor.dtype) == (value[0].shape, value[0].dtype):
        with torch.inference_mode():
            tensor.data.copy_(value[0])
    return fits


def _differ(first: Any, second: Any) -> bool:
    return type(first) is not type(second) or bool(first != second)


def _is_number(value: object) -> bool:
    """No flag is one, since it may say that this process has opened a file or added a hook."""
    if type(value) is Tensor:
        is_trained = value.is_leaf and value.requires_grad
        return value.numel() == 1 and not (is_trained or value.is_meta or value.is_sparse)
    return type(value) in (int, float, np.float32, np.float64, np.int64)
