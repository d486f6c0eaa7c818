"""Keeps a replay's saves from replacing files that the job has written since.

That concerns what `torch.save` and safetensors write, and the copies and renames of that. Any other
file may be one that the replay needs, such as its next epoch's data.
"""

import functools
import os
import sys
import threading
import warnings
import zipfile
from collections.abc import Callable
from typing import Any

# A module, its function, and which argument that writes to.
_SAVERS = (
    ("torch.serialization", "_open_zipfile_writer", 0),
    ("safetensors.torch", "serialize_file", 1),
)
_MOVERS = ("shutil", "copyfile"), ("os", "rename"), ("os", "replace")


class _Files:
    """A process has one set of writers, whatever jobs it is in."""

    def __init__(self) -> None:
        self._originals: list[tuple[object, str, object]] = []
        self._is_needed: Callable[[], bool] = lambda: True
        self._caller = 0, 0
        # The paths that the replay has saved to, or would have, and those that it has made.
        self._saved, self._made = set[str](), set[str]()

    def protect(self, is_needed: Callable[[], bool] = lambda: True) -> None:
        """`is_needed` is asked at each save."""
        self.release()
        self._is_needed, self._caller = is_needed, (os.getpid(), threading.get_ident())
        for module, name, index in _SAVERS:
            self._patch(module, name, functools.partial(self._save, index))
        for module, name in _MOVERS:
            self._patch(module, name, functools.partial(self._move, module == "os"))

    def release(self) -> None:
        while self._originals:
            setattr(*self._originals.pop())

    def forget(self) -> None:
        """The replay is over."""
        self._saved.clear()
        self._made.clear()

    def _patch(self, module: str, name: str, instead: Callable[..., Any]) -> None:
        if write := getattr(owner := sys.modules.get(module), name, None):

            @functools.wraps(write)
            def patched(*arguments: Any, **options: Any) -> Any:
                if self._originals and self._caller == (os.getpid(), threading.get_ident()):
                    return instead(write, *arguments, **options)
                return write(*arguments, **options)

            self._originals.append((owner, name, write))
            setattr(owner, name, patched)

    def _save(self, index: int, write: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        target = arguments[index] if arguments[index:] else None
        is_open = not isinstance(target, str | os.PathLike)
        if (path := _path_of(getattr(target, "name", None) if is_open else target)) is None:
            return write(*arguments, **options)
        if not self._is_needed():
            self._saved.discard(path)
            return write(*arguments, **options)
        # A process may have been killed as it wrote it.
        is_cut = not index and not is_open and _is_cut_archive(path)
        if self._spares(path, is_lost=is_open or is_cut):
            return None if index else write(os.devnull)
        return write(*arguments, **options)

    def _move(
        self, removes: bool, write: Callable[..., Any], *arguments: Any, **options: Any
    ) -> Any:
        source, target = map(_path_of, (*arguments, None, None)[:2])
        if source not in self._saved or target is None:
            self._saved -= {target}
            return write(*arguments, **options)
        if not self._spares(target):
            return write(*arguments, **options)
        if removes and source in self._made:
            os.remove(arguments[0])
        return None if removes else arguments[1]

    def _spares(self, path: str, is_lost: bool = False) -> bool:
        self._saved.add(path)
        # `tempfile` makes an empty one first.
        if is_lost or path in self._made or not (os.path.isfile(path) and os.path.getsize(path)):
            self._made.add(path)
            return False
        warnings.warn(f"{path} stays as it is, since this rank only replays its save", stacklevel=1)
        return True


files = _Files()


def _path_of(file: object) -> str | None:
    if isinstance(file, int):
        file = f"/proc/self/fd/{file}"
    return os.path.realpath(file) if isinstance(file, str | os.PathLike) else None


def _is_cut_archive(path: str) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb") as file:
        return file.read(2) == b"PK" and not zipfile.is_zipfile(file)
