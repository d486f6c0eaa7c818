"""Buffers that bodies change differently in each replica, such as a queue of samples.

No donor has them, so all replicas exchange them before a commit. Each replica's are one *row*. The
rows are part of the shared state, and whoever loads that takes its own.
"""

import contextlib
import io
import logging
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

import driftsum
from driftsum.torch._state import digest
from driftsum.torch._state.carried import (
    companions,
    gpus_of,
    has_values,
    local,
    memory_of,
    unpickle,
    write,
)

# Of all rows together, which every replica receives in each iteration that changes one.
_COSTLY_BYTES, _MOST_BYTES = 16 << 20, 1 << 30
# Such a rank's vote. That of any other is a bool.
_OUTDATED = 2
_REMEDY = (
    "Keep what no later body reads in a plain attribute, and not in a buffer. Make any other the "
    "same in all replicas, as by an all_reduce"
)
_Key = tuple[int, str]
"""A module's number, and the name of a buffer or an attribute."""


class OwnBuffers:
    def __init__(self, model: nn.Module, modules: list[nn.Module], peers: driftsum.Group) -> None:
        """`modules` are those of the model whose buffers may differ between the `peers`."""
        self._model, self.modules, self._peers = model, modules, peers
        # A checkpoint's rows mean nothing to other modules, or to another number of replicas.
        self._form = f"{peers.world_size} replicas, {len(modules)} modules"
        self._rows: dict[int, Tensor] = {}
        # Digests of this rank's values at the last exchange. A later change is a hook's.
        self._marks: dict[_Key, str | None] = {}
        # Each marked buffer with its version, as the last attempt has left it.
        self._watched: dict[_Key, tuple[Tensor, int]] = {}
        self._is_in_attempt = self._has_warned = False
        self.are_anywhere = False
        """Whether any rank had such a buffer as the attempt began."""
        self.are_outdated = False
        """Whether any rank's had then changed since the last exchange. If so, all `renew`."""

    def votes(self) -> dict[str, int]:
        if not all(self._are_current().values()):
            return {"has_buffers": _OUTDATED}
        return {"has_buffers": any(len(it._buffers) for it in self.modules)}

    def hear(self, bounds: dict[str, tuple[int, int]]) -> None:
        self.are_anywhere = bool(bounds["has_buffers"][1])
        self.are_outdated = bounds["has_buffers"][1] == _OUTDATED

    @contextlib.contextmanager
    def round_attempt(self) -> Iterator[None]:
        """Any write outside one outdates the rows, since it may change only other replicas' values.

        So it is with a maximum, a broadcast, or a reset of counters of which this one was 0.
        """
        self._note_writes()
        self._watched, self._is_in_attempt = {}, True
        try:
            yield
        finally:
            self._is_in_attempt = False
            self._watch()

    def note_outputs(self, outputs: Iterable[Tensor]) -> None:
        """Of a collective, which raises no tensor's version."""
        memory = memory_of(outputs) if self._watched else set()
        for key, (buffer, _) in self._watched.items():
            if memory & memory_of([buffer]):
                self._marks[key] = None

    def exchange(
        self, changed: set[nn.Module], is_first_shared: bool, stops: bool
    ) -> tuple[Callable[[], None], bool]:
        """All peers call it after a body. Gives what to do if that commits, and if any `stops`.

        `is_first_shared`: all will take the first one's buffers, which are then kept at any size.
        """
        modules = self.modules if self.are_anywhere else ()
        flags = np.array([*(it in changed for it in modules), stops], np.uint8)
        self._peers.all_reduce(flags, op="max")
        numbers = np.flatnonzero(flags[:-1]).tolist()
        keep = self._exchange(numbers, is_first_shared) if numbers else lambda: None
        return keep, bool(flags[-1])

    def renew(self, is_first_shared: bool) -> None:
        """All peers call it before a body. It holds at once, whatever becomes of that body."""
        self._exchange([], is_first_shared)()

    def _exchange(self, changed: list[int], is_first_shared: bool) -> Callable[[], None]:
        values = self._values({*changed, *(at for at, _ in self._marks)})
        marks = _marks_of(values)
        own = digest.number_of(sorted(marks.items()))
        size = sum(it.nbytes for it in values.values() if isinstance(it, Tensor))
        most = np.array([own, -own, size, -self._peers.rank], np.int64)
        self._peers.all_reduce(most, op="max")
        total, rows = int(most[2]) * self._peers.world_size, {}
        if most[0] == -most[1]:
            marks = {}
        elif is_first_shared and total > _COSTLY_BYTES:
            rows = self._gather(values if self._peers.rank == -most[3] else None)
        else:
            self._check_size(total)
            rows = self._gather(values)

        def keep() -> None:
            self._rows, self._marks = rows, marks

        return keep

    def state_dict(self) -> list[Any]:
        return [self._rows, list(self._are_current().items()), self._form] if self._rows else []

    def load_state_dict(self, state: list[Any]) -> None:
        """After the donor's model. What a hook has changed there since the body stays as it is."""
        rows, is_current = map(dict, state[:2] if state and state[2] == self._form else ((), ()))
        self._rows = {replica: it.clone() for replica, it in rows.items()}
        if (row := rows.get(self._peers.rank)) is not None:
            gpu = next(iter(gpus_of(self._model)), None)
            for (at, name), value in unpickle(row.numpy().tobytes(), gpu).items():
                if is_current.get((at, name)):
                    _put(self.modules[at], name, value)
        now = _marks_of(self._values({at for at, _ in is_current}))
        self._marks = {key: now.get(key) if it else None for key, it in is_current.items()}
        self._watch()

    def _are_current(self) -> dict[_Key, bool]:
        self._note_writes()
        now = _marks_of(self._values({at for at, _ in self._marks}))
        return {key: now.get(key, "") == it for key, it in self._marks.items()}

    def _watch(self) -> None:
        self._watched = {
            (at, name): (it, it._version)
            for at, name in (() if self._is_in_attempt else self._marks)
            if (it := self.modules[at]._buffers.get(name)) is not None and not it.is_inference()
        }

    def _note_writes(self) -> None:
        for (at, name), (buffer, version) in self._watched.items():
            if self.modules[at]._buffers.get(name) is not buffer or buffer._version != version:
                self._marks[at, name] = None

    def _check_size(self, total: int) -> None:
        text = f"the body leaves the replicas with {total >> 20} MB of buffers that differ"
        if total > _MOST_BYTES:
            raise driftsum.ConfigError(
                f"{text}, and a heal or a checkpoint can carry {_MOST_BYTES >> 20}. {_REMEDY}"
            )
        if total > _COSTLY_BYTES and not self._has_warned:
            self._has_warned = True
            logging.getLogger("driftsum").warning(
                "%s, which they exchange in each iteration. %s", text, _REMEDY
            )

    def _values(self, numbers: Iterable[int]) -> dict[_Key, Any]:
        return {
            (at, name): local(it) if isinstance(it, Tensor) else it
            for at in numbers
            for name, it in (companions(self.modules[at]) | dict(self.modules[at]._buffers)).items()
            if not isinstance(it, Tensor) or has_values(local(it)) or not it.numel()
        }

    def _gather(self, values: dict[_Key, Any] | None) -> dict[int, Tensor]:
        """By reductions, which leave absent replicas out."""
        peers, row = self._peers, io.BytesIO()
        if values is not None:
            # A view would bring all of its base.
            copies = {key: it.clone() for key, it in values.items() if isinstance(it, Tensor)}
            torch.save(values | copies, row)
        lengths = np.zeros(peers.world_size, np.int64)
        lengths[peers.rank] = row.tell()
        peers.all_reduce(lengths, op="max")
        parts = np.split(whole := np.zeros(lengths.sum(), np.uint8), lengths.cumsum()[:-1])
        parts[peers.rank][:] = np.frombuffer(row.getvalue(), np.uint8)
        peers.all_reduce(whole, op="max")
        return {replica: torch.from_numpy(it) for replica, it in enumerate(parts) if it.size}


def _marks_of(values: dict[_Key, Any]) -> dict[_Key, str | None]:
    return {
        key: f"{digest.shape_of(it)} {digest.digest(it)}" if isinstance(it, Tensor) else repr(it)
        for key, it in values.items()
    }


def _put(module: nn.Module, name: str, value: Any) -> None:
    table = module._buffers if name in module._buffers else vars(module)
    if isinstance(old := table.get(name), Tensor) and isinstance(value, Tensor):
        part = local(old)
        if (part.shape, part.dtype) == (value.shape, value.dtype):
            return write(old, value)
    table[name] = value
