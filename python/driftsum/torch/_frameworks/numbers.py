"""The plain numbers and lists in which a script's callbacks count, and that no checkpoint holds.

Round each body the ranks tell each other of those that training has changed. A replacement takes
the job's value of each, or its own rank's last if the ranks have ever differed in that.

One that only some training steps change may be a *mark* of what this process has done, as the stage
whose settings are in force. With the job's value a replacement would never do that. So it first
*rehearses* a step with its own marks, as after the framework's own resume, and aborts that.
"""

import contextlib
import copy
import pickle
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from driftsum.torch._frameworks.lists import Key, Lists, begins_with, is_list
from driftsum.torch._frameworks.team import Team

_UNSET = object()


def is_scripts(owner: object, base: type) -> bool:
    """Whether it derives from no other class of the framework's than `base`."""
    package = base.__module__.partition(".")[0]
    own = (it for it in type(owner).__mro__ if it not in base.__mro__)
    return isinstance(owner, base) and all(it.__module__.partition(".")[0] != package for it in own)


class Numbers:
    def __init__(self, owners: Iterable[object], team: Team, model: nn.Module, device: Any) -> None:
        self._team, self._device = team, device
        self._owners: dict[str, object] = {}
        seen = Counter[str]()
        for it in owners:
            seen[name := type(it).__name__] += 1
            self._owners[f"{name} {seen[name]}"] = it
        self._first = self._values()
        self._changed: frozenset[Key] = frozenset()
        self._differing: frozenset[Key] = frozenset()
        self._copies: dict[int, dict[Key, Any]] = {}
        self.lists = Lists(self._lists(), team, model)
        # How many training steps there have been, and how many have changed each before its commit.
        self._steps = 0
        self._moves: dict[Key, int] = {}
        self._before_step: dict[Key, Any] = {}
        # This process's own marks, until it has rehearsed. No undo brings them back.
        self._marks: dict[Key, Any] = {}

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

    def begin_step(self) -> bool:
        """After `note`. Says whether this training step is a rehearsal."""
        self._before_step = self._outline()
        for (owner, name), it in self._marks.items():
            vars(self._owners[owner])[name] = _copy(it)
            if it is _UNSET:
                del vars(self._owners[owner])[name]
        return bool(self._marks)

    def end_step(self) -> bool:
        """Before its commit. Says whether it may commit, which a rehearsal may not."""
        if self._marks:
            self._marks.clear()
            return False
        moved = _changes(self._outline(), self._before_step)
        self._steps += 1
        self._moves = self._moves | {key: self._moves.get(key, 0) + 1 for key in moved}
        self.share()
        return True

    def note(self) -> Callable[[], None]:
        fields = vars(self) | {"lists": copy.copy(self.lists)}
        before = [
            (vars(owner), name, it, list(it) if is_list(it) else _plain(it))
            for owner in self._owners.values()
            for name, it in vars(owner).items()
            if it is None or _is_number(it) or is_list(it)
        ]

        def undo() -> None:
            vars(self).update(fields, lists=copy.copy(fields["lists"]))
            for attributes, name, it, value in before:
                if type(it) is list:
                    it[:] = value
                elif _differ(_plain(it), value):
                    _fill(it, value)
                if it is not None or _is_number(now := attributes.get(name)) or is_list(now):
                    attributes[name] = it

        return undo

    def save(self) -> Any:
        """A file gets only what all ranks agree on, and so no reading of a clock."""
        common, lists = (
            {key: it for key, it in table.items() if key not in self._differing}
            for table in (self._news(), self.lists.own)
        )
        marks = self._steps, self._moves
        if not self._team._comm._native.saves_to_file():
            return common, list(self._differing), self._copies, lists, self.lists.copies, *marks
        if len(self._copies) < 2:
            common = {key: it for key, it in common.items() if type(it) is not float}
        return common, [], {}, lists, {}, *marks

    @contextlib.contextmanager
    def loading(self, saved: Any) -> Iterator[None]:
        """Round the load of the state that the script has declared, whose lists stay as loaded."""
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
        rest: Any = saved[3:] or ({}, {}, 0, {})
        common, copies, self._steps, self._moves = rest
        before = self._outline()
        marks = {
            (owner, name): _copy(vars(self._owners[owner]).get(name, _UNSET))
            for (owner, name), count in self._moves.items()
            if owner in self._owners and count < max(self._steps, 2)
        }
        self._load_numbers(*saved[:3])
        self._load_lists(common, copies, declared)
        for key in marks.keys() & _changes(self._outline(), before):
            self._marks.setdefault(key, marks[key])

    def _load_numbers(self, common: Any, differing: Any, copies: Any) -> None:
        self._differing, self._copies = frozenset(differing), copies
        values = common | self._own_of(copies)
        self._changed = frozenset(values)
        for (owner, name), it in values.items():
            if owner in self._owners:
                attributes = vars(self._owners[owner])
                if not _fill(attributes.get(name), it):
                    attributes[name] = self._restored(it)

    def _load_lists(self, common: Any, copies: Any, declared: set[Key]) -> None:
        lists = self.lists.load(copies, common | self._own_of(copies), self._device)
        for (owner, name), items in lists.items():
            if owner in self._owners and (owner, name) not in declared:
                attributes = vars(self._owners[owner])
                if type(attributes.get(name)) is not list:
                    attributes[name] = []
                attributes[name][:] = items

    def _own_of(self, copies: Any) -> dict[Key, Any]:
        own = copies.get(self._team.rank, {})
        return {key: it for key, it in own.items() if key in self._differing}

    def _outline(self) -> dict[Key, Any]:
        return self._values() | {key: len(it) for key, it in self._lists().items()}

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


def _changes(new: dict[Key, Any], old: dict[Key, Any]) -> set[Key]:
    return {key for key in new.keys() | old.keys() if _differ(new.get(key), old.get(key))}


def _copy(it: Any) -> Any:
    return it.detach().clone() if type(it) is Tensor else list(it) if type(it) is list else it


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
