"""The state in which each loop has ended, so that a replay of the loop can return with it.

The script's own saves after the loop then write the same bytes again. Only so many states can be
kept. After a loop whose state is gone, the usual ways to save replace no file.
"""

import functools
import os
import sys
import threading
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np

# For one replica. Every heal and automatic checkpoint carries these states.
_MOST_BYTES, _MOST_STATES = 128 << 20, 256
# How many earlier `Replica`s leave their last state whatever its size.
_STAGES = 2
# A module, its function, and which argument that writes to.
_WRITERS = (
    ("torch.serialization", "_open_zipfile_writer", 0),
    ("safetensors.torch", "serialize_file", 1),
    ("shutil", "copyfile", 1),
    ("os", "rename", 1),
    ("os", "replace", 1),
)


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


class _Files:
    """A process has one set of writers, whatever jobs it is in."""

    def __init__(self) -> None:
        self._originals: list[tuple[object, str, object]] = []

    def protect(self) -> None:
        self.release()
        for module, name, index in _WRITERS:
            if write := getattr(owner := sys.modules.get(module), name, None):
                self._originals.append((owner, name, write))
                setattr(owner, name, _sparing(write, index))

    def release(self) -> None:
        while self._originals:
            setattr(*self._originals.pop())


files = _Files()


def _sparing(write: Callable[..., Any], index: int) -> Callable[..., Any]:
    caller = os.getpid(), threading.get_ident()

    @functools.wraps(write)
    def spare(*arguments: Any, **options: Any) -> Any:
        path = arguments[index] if arguments[index:] else ""
        is_file = isinstance(path, str | os.PathLike) and os.path.isfile(path)
        # `tempfile` makes an empty one first.
        if not (
            is_file and os.path.getsize(path) and caller == (os.getpid(), threading.get_ident())
        ):
            return write(*arguments, **options)
        warnings.warn(
            f"{path} stays as it is. This rank replays the lines after a loop whose state the job "
            "has not kept, so it would have written another state there",
            stacklevel=1,
        )
        return path if index else write(os.devnull)

    return spare
