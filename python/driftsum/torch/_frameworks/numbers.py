"""The plain numbers and lists in which a script's callbacks count, and that no checkpoint holds.

Round each body the ranks tell each other of those that training has changed. A replacement takes
the job's value of each, or its own rank's last if the ranks have ever differed in that.
"""

import contextlib
import copy
import pickle
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from driftsum.torch._frameworks.lists import Key, Lists, begins_with, is_constant, is_list
from driftsum.torch._frameworks.team import Team

# Hooks schedule their numbers, and none of those is a mark of a cache, as another module's may be.
_WITH_SETTINGS = "torch.nn.modules.dropout", "torch.nn.modules.loss"


def is_scripts(owner: object, base: type) -> bool:
    """Whether it derives from no other class of the framework's than `base`."""
    package = base.__module__.partition(".")[0]
    own = (it for it in type(owner).__mro__ if it not in base.__mro__)
    return isinstance(owner, base) and all(it.__module__.partition(".")[0] != package for it in own)


class Numbers:
    def __init__(self, owners: Iterable[object], team: Team, model: nn.Module, device: Any) -> None:
        self._team, self._device = team, device
        self._owners: dict[str, object] = {}
        seen, owners = Counter[str](), list(owners)
        if owners:
            owners += [it for it in model.modules() if type(it).__module__ in _WITH_SETTINGS]
        for it in owners:
            seen[name := type(it).__name__] += 1
            self._owners[f"{name} {seen[name]}"] = it
        self._first = self._values()
        self._changed: frozenset[Key] = frozenset()
        self._differing: frozenset[Key] = frozenset()
        self._copies: dict[int, dict[Key, Any]] = {}
        self.lists = Lists(self._lists(), team, model)
        # They undo the last load until a step ends, since a second heal may bring an earlier state.
        self._unloads: dict[Key, Callable[[], object]] = {}

    def share(self) -> None:
        """All ranks call it, since only some may have callbacks."""
        team, last = self._team, self._copies.get(self._team.rank, {})
        own, items = news = self._news(), self.lists.news(self._lists())
        answers = team.exchange("the script's counters", pickle.dumps(news) if any(news) else b"")
        tables: dict[bytes, Any] = {it: pickle.loads(it) if it else ({}, {}) for it in set(answers)}
        by_rank = {rank: tables[it] for rank, it in zip(team.ranks, answers, strict=True)}
        moved = self._differing & {*items, *_changes(own, last)}
        for rank in team.lost:
            if moved & {*self._copies.get(rank, ()), *self.lists.copies.get(rank, ())}:
                # The rank's own values since the commit are lost with it.
                team.repeat_step()
                kept = {
                    key: it for key, it in self._copies.get(rank, {}).items() if key not in moved
                }
                self._copies = self._copies | {rank: kept}
        self._copies = self._copies | {rank: it[0] for rank, it in by_rank.items()}
        self._differing |= self.lists.take({rank: it[1] for rank, it in by_rank.items()})
        self._differing |= {key for it, _ in tables.values() for key in _changes(it, own)}

    def end_step(self) -> None:
        """Before its commit."""
        self._unloads = {}
        self.share()

    def note(self) -> Callable[[], None]:
        fields = vars(self) | {"lists": copy.copy(self.lists)}
        names = [(owner, set(vars(owner))) for owner in self._owners.values()]
        undos = [
            _note(vars(owner), name)
            for owner in self._owners.values()
            for name, it in vars(owner).items()
            if _is_counted(it)
        ]
        # An in-place change of a class's tensor leaves no attribute in its instance.
        undos += [
            _note({name: it}, name)
            for kind in {kind for it in self._owners.values() for kind in type(it).__mro__}
            for name, it in vars(kind).items()
            if type(it) is Tensor and _is_number(it)
        ]
        undos += [_note_unset(vars(owner)) for owner in self._owners.values()]

        def undo() -> None:
            vars(self).update(fields, lists=copy.copy(fields["lists"]))
            for it in undos:
                it()
            for owner, before in names:
                for name in vars(owner).keys() - before:
                    # Until then its class has had the number.
                    if _is_number(getattr(type(owner), name, None)):
                        del vars(owner)[name]

        return undo

    def save(self) -> Any:
        """A file gets only what all ranks agree on, and so no reading of a clock."""
        common, lists = (
            {key: it for key, it in table.items() if key not in self._differing}
            for table in (self._news(), self.lists.own)
        )
        if not self._team._comm._native.saves_to_file():
            return common, list(self._differing), self._copies, lists, self.lists.copies
        if len(self._copies) < 2:
            common = {key: it for key, it in common.items() if type(it) is not float}
        return common, [], {}, lists, {}

    @contextlib.contextmanager
    def loading(self, saved: Any) -> Iterator[None]:
        """Round the load of the state that the script has declared, whose lists stay as loaded."""
        for undo in self._unloads.values():
            undo()
        self._unloads = {}
        lists = {key: (it, list(it)) for key, it in self._lists().items()}
        yield
        if not saved:
            return
        declared = {
            key
            for key, it in self._lists().items()
            for old, items in [lists.get(key, (None, []))]
            if it is not old or len(it) != len(items) or not begins_with(it, items)
        }
        common, copies = saved[3:5] or ({}, {})
        self._load_numbers(*saved[:3])
        self._load_lists(common, copies, declared)

    def _load_numbers(self, common: Any, differing: Any, copies: Any) -> None:
        self._differing, self._copies = frozenset(differing), copies
        values = common | self._own_of(copies)
        self._changed = frozenset(values)
        for (owner, name), it in values.items():
            if owner in self._owners:
                attributes = self._to_load(owner, name)
                if not _fill(attributes.get(name), it):
                    attributes[name] = self._restored(it)

    def _load_lists(self, common: Any, copies: Any, declared: set[Key]) -> None:
        lists = self.lists.load(copies, common | self._own_of(copies), self._device)
        for (owner, name), items in lists.items():
            if owner in self._owners and (owner, name) not in declared:
                attributes = self._to_load(owner, name)
                if type(attributes.get(name)) is not list:
                    attributes[name] = []
                own = attributes[name]
                # A lone item that this process has made too is not the first of a collection.
                if not (len(own) == len(items) == 1 and not is_constant(own[0])):
                    own[:] = items

    def _to_load(self, owner: str, name: str) -> dict[str, Any]:
        attributes = vars(self._owners[owner])
        undo = _note(attributes, name) if name in attributes else lambda: attributes.pop(name, None)
        self._unloads = {(owner, name): undo} | self._unloads
        return attributes

    def _own_of(self, copies: Any) -> dict[Key, Any]:
        own = copies.get(self._team.rank, {})
        return {key: it for key, it in own.items() if key in self._differing}

    def _lists(self) -> dict[Key, list[Any]]:
        return {
            (key, name): it
            for key, owner in self._owners.items()
            for name, it in vars(owner).items()
            if is_list(it)
        }

    def _restored(self, value: Any) -> Any:
        if not isinstance(value, tuple):
            return value
        tensor, is_on_cpu = value
        return tensor.to("cpu" if is_on_cpu else self._device, copy=True)

    def _values(self) -> dict[Key, Any]:
        return {
            (key, name): _plain(it)
            for key, owner in self._owners.items()
            for name, it in vars(owner).items()
            if _is_number(it)
        }

    def _news(self) -> dict[Key, Any]:
        values = self._values()
        self._changed |= {key for key, it in values.items() if _differ(it, self._first.get(key))}
        return {key: it for key, it in values.items() if key in self._changed}


def _note(attributes: dict[str, Any], name: str) -> Callable[[], object]:
    it = attributes[name]
    value = list(it) if type(it) is list else _plain(it) if _is_number(it) else None

    def undo() -> None:
        if type(it) is list:
            it[:] = value or []
        elif value is not None and _differ(_plain(it), value):
            _fill(it, value)
        if it is not None or _is_counted(attributes.get(name)):
            attributes[name] = it

    return undo


def _note_unset(attributes: dict[str, Any]) -> Callable[[], object]:
    """Those that are None may be set together, so they go back together or not at all."""
    unset = [name for name, it in attributes.items() if it is None]
    undos = [_note(attributes, name) for name in unset]
    guards = _guards(attributes, unset)

    def undo() -> None:
        # Frameworks set private ones of their own in every step.
        now = {name: attributes.get(name) for name in unset if not name.startswith("_")}
        others = {name: it for name, it in now.items() if not (it is None or _is_counted(it))}
        if not all(map(_is_data, tree_leaves(others))):
            return
        if others and _guards(attributes, unset) != guards:
            return
        if any(_is_counted(attributes.get(name)) for name in unset):
            attributes.update(dict.fromkeys(others))
        for it in undos:
            it()

    return undo


def _guards(attributes: dict[str, Any], unset: list[str]) -> dict[str, int]:
    """What no undo puts back, and may tell the script that its data have been made."""
    guards: dict[str, int] = {}
    for name, it in attributes.items():
        if name in unset:
            # A private string is the framework's name for the present hook.
            is_kept = name.startswith("_") and not (_is_counted(it) or isinstance(it, str))
            guards[name] = is_kept and it is not None
        elif isinstance(it, dict | set):
            guards[name] = len(it)
        elif type(it) is bool and name != "training":
            guards[name] = it
    return guards


def _changes(new: dict[Key, Any], old: dict[Key, Any]) -> set[Key]:
    return {key for key in new.keys() | old.keys() if _differ(new.get(key), old.get(key))}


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


def _is_counted(value: object) -> bool:
    return _is_number(value) or is_list(value)


def _is_data(value: object) -> bool:
    """What can be made again, unlike a hook's handle or an open file."""
    return is_constant(value) or isinstance(value, Tensor | np.ndarray | nn.Module | PurePath)


def _is_number(value: object) -> bool:
    """No flag is one, since it may say that this process has opened a file or added a hook."""
    if type(value) is Tensor:
        is_trained = value.is_leaf and value.requires_grad
        return value.numel() == 1 and not (is_trained or value.is_meta or value.is_sparse)
    return type(value) in (int, float, np.float32, np.float64, np.int64)
