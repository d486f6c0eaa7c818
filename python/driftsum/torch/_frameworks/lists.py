"""The plain lists that training changes, as that of an epoch's losses.

Every rank has a copy of every other's, so a replacement gets its own rank's back. The ranks send
only new items. A list that is too long, or holds other objects than data, has no copy.

Tensors, arrays and containers are copied only as a list *collects* them. Those that come all at
once, as an average of the weights does, may be written to later, or belong to another object.
"""

import io
import operator
import pickle
from collections.abc import Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._frameworks.team import Team

Key = tuple[str, str]
"""An owner and its attribute."""
News = dict[Key, tuple[int, bytes | None]]
"""How many bytes of a copy stay, and what follows them."""
# For all ranks' copies of one list.
_MOST_BYTES = 16 << 20
# A longer one is taken for a data set, and isn't even looked at.
_MOST_ITEMS = 1 << 16
# For a list that changes otherwise than by growing, as a sliding window, and so is sent whole.
_MOST_ITEMS_ANEW = 1 << 10
# `torch.load` refuses empty bytes.
_START = b"["


def is_list(value: object) -> bool:
    return type(value) is list and len(value) <= _MOST_ITEMS


def begins_with(items: list[Any], first: list[Any]) -> bool:
    return len(first) <= len(items) and all(map(operator.is_, first, items))


def is_constant(it: object) -> bool:
    if type(it) is tuple:
        return all(map(is_constant, it))
    return it is None or isinstance(it, int | float | str | bytes | np.generic)


class Lists:
    """No method changes a field in place, so a shallow copy is enough to go back to."""

    def __init__(self, lists: dict[Key, list[Any]], team: Team, model: nn.Module) -> None:
        self._team, self._model = team, model
        self.copies: dict[int, dict[Key, bytes | None]] = {}
        # The items that this rank's copies were made from. A copy without them is sent anew.
        self._sent = {key: list(it) for key, it in lists.items()}
        self._collecting: frozenset[Key] = frozenset()
        # How often each list that has no copy has changed.
        self._misses: dict[Key, int] = {}

    @property
    def own(self) -> dict[Key, bytes | None]:
        return self.copies.get(self._team.rank, {})

    @property
    def lacks_any(self) -> bool:
        """Whether a list that keeps changing has no copy."""
        return any(it > 1 for it in self._misses.values())

    def news(self, lists: dict[Key, list[Any]]) -> News:
        news: News = {key: (0, None) for key, it in self.own.items() if it and key not in lists}
        room = _MOST_BYTES // self._team.world_size
        for key, items in lists.items():
            sent = self._sent.get(key, [])
            adds = begins_with(items, sent) and (key in self._sent or key not in self.own)
            if adds and len(sent) == len(items):
                continue
            if is_first := bool(adds and sent and key not in self._collecting):
                self._collecting |= {key}
            if is_first or not (adds and key in self.own):
                # A load has the lists sent anew, whatever their length.
                is_whole = adds or (key in self.own and key not in self._sent)
                is_data = key in self._collecting or len(items) == 1
                fits = is_whole or len(items) <= _MOST_ITEMS_ANEW
                is_copied = fits and (is_data or all(map(is_constant, items)))
                size, data = 0, _encode(items, room, self._model, _START) if is_copied else None
            elif kept := self.own[key]:
                size, data = len(kept), _encode(items[len(sent) :], room - len(kept), self._model)
            else:
                size, data = 0, None
            news[key] = size, data
            self._sent = self._sent | {key: list(items)}
            self._misses = self._misses | {key: (self._misses.get(key, 0) + 1) * (data is None)}
        return news

    def take(self, news: dict[int, News]) -> set[Key]:
        """`news` is by the ranks that are present. Gives the lists in which those now differ."""
        keys = {key for table in news.values() for key in table}
        if keys:
            # What a rank that is out would have done with its own is not known.
            copies = {
                rank: {key: it for key, it in table.items() if rank in news or key not in keys}
                for rank, table in self.copies.items()
            }
            for rank, table in news.items():
                own = copies.setdefault(rank, {})
                for key, (size, data) in table.items():
                    kept = (size and own.get(key)) or b""
                    own[key] = kept + data if data is not None and len(kept) == size else None
            self.copies = copies
        if self._team.is_cut_off:
            self._send_anew(self.own)
        return {
            key for key in keys if any(self.copies[it].get(key) != self.own.get(key) for it in news)
        }

    def load(
        self, copies: dict[int, dict[Key, bytes | None]], own: dict[Key, bytes | None], device: Any
    ) -> dict[Key, list[Any]]:
        """Gives the lists that `own` has copies of."""
        self.copies = copies | {self._team.rank: own}
        self._send_anew(own)
        self._collecting |= {key for key, it in own.items() if it and it != _START}
        return {key: _decode(it, device) for key, it in own.items() if it is not None}

    def _send_anew(self, keys: Iterable[Key]) -> None:
        self._sent = {key: it for key, it in self._sent.items() if key not in keys}


def _encode(items: list[Any], room: int, model: nn.Module, start: bytes = b"") -> bytes | None:
    """Item by item, so that equal lists give equal bytes however they have grown."""
    file, size = io.BytesIO(), 0
    weights: set[int] = set()

    class Pickler(pickle.Pickler):
        def persistent_id(self, it: Any) -> Any:
            nonlocal size
            if type(it) not in (Tensor, np.ndarray) and not isinstance(it, np.number | np.bool_):
                return None
            if (size := size + it.nbytes) > room:
                raise OverflowError
            if type(it) is not Tensor:
                if it.dtype.kind not in "biufc":
                    raise TypeError("it holds no numbers")
                return it.dtype.str, it.shape or None, it.tobytes(), None
            if it.ndim and not weights:
                weights.update(it.data_ptr() for it in (*model.parameters(), *model.buffers()))
            if it.data_ptr() in weights or (it.is_leaf and it.requires_grad):
                raise TypeError("a copy would not follow the model")
            data = as_bytes(it.detach().cpu().contiguous()).tobytes()
            return str(it.dtype).removeprefix("torch."), tuple(it.shape), data, it.is_cpu

        def reducer_override(self, it: Any) -> Any:
            raise TypeError("it is no plain data")

    for it in items:
        try:
            Pickler(file, 5).dump(it)
        except (TypeError, OverflowError, RuntimeError):
            return None
        if file.tell() > room:
            return None
    return start + file.getvalue()


def _decode(data: bytes, device: Any) -> list[Any]:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, saved: Any) -> Any:
            dtype, shape, values, is_on_cpu = saved
            if is_on_cpu is None:
                array = np.frombuffer(values, dtype).copy()
                return array[0] if shape is None else array.reshape(shape)
            tensor = torch.empty(shape, dtype=getattr(torch, dtype), device="cpu")
            as_bytes(tensor)[:] = np.frombuffer(values, np.uint8)
            return tensor if is_on_cpu else tensor.to(device)

        def find_class(self, module: str, name: str) -> Any:
            raise pickle.UnpicklingError(f"a list's copy names {module}.{name}")

    file, items = io.BytesIO(data := data.removeprefix(_START)), []
    while file.tell() < len(data):
        items.append(Unpickler(file).load())
    return items
