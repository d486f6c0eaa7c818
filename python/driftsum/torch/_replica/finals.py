"""The state in which each loop has ended, so that a replay of the loop can return with it."""

import contextlib
import io
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from driftsum.torch._state.carried import Stateful, load_exactly, unpickle

# For one replica. Every heal and automatic checkpoint carries these states.
_MOST_BYTES, _MOST_STATES = 128 << 20, 256
# How many earlier `Replica`s leave their last state whatever its size.
_STAGES = 2
# A part of `state` that is this small is kept for every loop, since it may say which comes next.
_SMALL_BYTES = 4 << 10


class Finals:
    def __init__(self, replica_size: int) -> None:
        self._most_bytes = _MOST_BYTES // replica_size
        self.kept: dict[tuple[Any, ...], list[Any]] = {}
        """By loop, from the oldest."""
        self.is_untrimmed = False

    def keep(self, loop: tuple[Any, ...], saved: list[Any], progress: bytes) -> None:
        """`saved` is from `SharedState`, and `progress` is a framework's."""
        self.trim(loop[0])
        *rest, arrays = saved
        data = np.concatenate([np.empty(0, np.uint8), *arrays])
        self.kept[tuple(loop)] = [rest, np.cumsum([it.size for it in arrays]), data, progress]
        self.is_untrimmed = True

    def load(self, kept: dict[tuple[Any, ...], list[Any]]) -> None:
        self.kept, self.is_untrimmed = kept, True

    def take(self, loop: tuple[Any, ...]) -> tuple[list[Any], bytes]:
        rest, ends, data, progress = self.kept[loop]
        return [*rest, [it.copy() for it in np.split(data, ends)[:-1]]], progress

    def trim(self, replica: int) -> None:
        """Once all have run the lines after the last loop. `replica` is the number of today's."""
        stages = {loop[0]: loop for loop in self.kept if replica - _STAGES <= loop[0] < replica}
        size, self.is_untrimmed = 0, False
        for count, loop in enumerate(reversed(list(self.kept))):
            size += sum(map(len, self.kept[loop][2:]))
            if (size > self._most_bytes or count >= _MOST_STATES) and loop not in stages.values():
                del self.kept[loop]


def small_parts(state: list[Stateful]) -> dict[int, bytes]:
    found = {}
    for number, part in enumerate(state):
        saved = part.state_dict()
        tensors = [it for it in tree_leaves(saved) if torch.is_tensor(it)]
        is_plain = all(type(it.data) is torch.Tensor and not it.is_sparse for it in tensors)
        if is_plain and sum(it.untyped_storage().nbytes() for it in tensors) <= _SMALL_BYTES:
            torch.save(saved, file := io.BytesIO())
            if file.tell() <= _SMALL_BYTES:
                found[number] = file.getvalue()
    return found


def load_small_parts(
    state: list[Stateful], found: dict[int, bytes], gpu: torch.device | None
) -> None:
    for number, data in found.items():
        # The script may have changed a part's form in a hook, which this rank has not run.
        with contextlib.suppress(RuntimeError, ValueError, LookupError):
            load_exactly(state[number], unpickle(data, gpu))
