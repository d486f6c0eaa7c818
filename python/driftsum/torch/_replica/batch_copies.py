"""Gives a batch again as it was read, whatever a body has done to it."""

import contextlib
import copy
import dataclasses
from collections import UserDict
from types import MemberDescriptorType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.utils.data import Dataset

from driftsum.torch._state.undo import deep_copy

_Pairs = dict[int, tuple[Any, Any]]
"""By their ids, objects of the script's classes, each with what stands for it in a copy."""


class Kept:
    """An object in a batch may be its data, or something that it only names, such as a task.

    So one that is still as it was is given again itself, and only a changed one is replaced.
    """

    def __init__(self, batch: Any) -> None:
        self._pairs: _Pairs = {}
        self._batch = _copy(batch, self._pairs)

    def again(self) -> Any:
        pairs = self._pairs.values()
        unchanged = {id(kept): (kept, it) for it, kept in pairs if _is_same(it, kept, set())}
        return _copy(self._batch, unchanged)


def _copy(item: Any, pairs: _Pairs) -> Any:
    """Unlike `deepcopy`, it copies only a view's own part of a dataset."""
    if isinstance(item, str | int | float | Dataset | nn.Module | nn.Parameter | None):
        return item
    if isinstance(item, torch.Tensor):
        return item.clone()
    if isinstance(item, np.ndarray):
        return item.copy("K")
    if type(item) in (tuple, list):
        return type(item)(_copy(it, pairs) for it in item)
    if isinstance(item, tuple) and hasattr(item, "_make"):
        return item._make(_copy(it, pairs) for it in item)
    if isinstance(item, set | frozenset):
        return copy.copy(item)
    if isinstance(item, dict | UserDict):
        result = copy.copy(item)
        for key, value in item.items():
            result[key] = _copy(value, pairs)
        return result
    if dataclasses.is_dataclass(item) and not isinstance(item, type):
        record = copy.copy(item)
        for field in dataclasses.fields(item):
            if hasattr(item, field.name):
                object.__setattr__(record, field.name, _copy(getattr(item, field.name), pairs))
        return record
    try:
        return pairs[id(item)][1] if id(item) in pairs else _copy_object(item, pairs)
    except Exception:
        # A class may refuse in any way. All attempts then share it, as they do an open file.
        pairs[id(item)] = item, item
        return item


def _copy_object(item: Any, pairs: _Pairs) -> Any:
    kind: Any = type(item)
    if not _is_plain(kind):
        is_value = hasattr(kind, "__deepcopy__") or not (
            kind.__eq__ is object.__eq__ or callable(item)
        )
        return deep_copy(item, clones_all=True) if is_value else item
    # `copy` would ask an empty object for attributes, which few `__getattr__`s survive.
    pairs[id(item)] = item, (other := kind.__new__(kind))
    for place, value in _attributes(item).items():
        if isinstance(place, MemberDescriptorType):
            place.__set__(other, _copy(value, pairs))
        else:
            vars(other)[place] = _copy(value, pairs)
    return other


def _is_plain(kind: Any) -> bool:
    """Whether its objects are no more than their attributes."""
    return kind is SimpleNamespace or (
        kind.__new__ is object.__new__
        and kind.__reduce__ is object.__reduce__
        and not (hasattr(kind, "__deepcopy__") or hasattr(kind, "__del__"))
    )


def _attributes(item: Any) -> dict[Any, Any]:
    """By their names, or by their slots."""
    found = dict(vars(item)) if type(item).__dictoffset__ else {}
    for kind in type(item).__mro__:
        for slot in vars(kind).values() if "__slots__" in vars(kind) else ():
            if isinstance(slot, MemberDescriptorType):
                with contextlib.suppress(AttributeError):
                    found[slot] = slot.__get__(item)
    return found


def _is_same(item: Any, kept: Any, seen: set[tuple[int, int]]) -> bool:
    if item is kept or type(item) is not type(kept):
        return item is kept
    if isinstance(item, dict | UserDict):
        return _is_same(list(item.items()), list(kept.items()), seen)
    if isinstance(item, tuple | list):
        both = zip(item, kept, strict=True)
        return len(item) == len(kept) and all(_is_same(one, other, seen) for one, other in both)
    # What can't be compared counts as changed.
    with contextlib.suppress(Exception):
        if isinstance(item, torch.Tensor):
            return item.dtype == kept.dtype and not item.requires_grad and torch.equal(item, kept)
        if isinstance(item, np.ndarray):
            return item.dtype == kept.dtype and np.array_equal(item, kept)
        if not _is_plain(type(item)):
            return bool(item == kept)
        if (pair := (id(item), id(kept))) in seen:
            return True
        seen.add(pair)
        return _is_same(_attributes(item), _attributes(kept), seen)
    return False
