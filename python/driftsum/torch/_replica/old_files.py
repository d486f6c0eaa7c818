"""Keeps a replay from replacing or removing files that the job has written since.

That concerns what `torch.save` and safetensors write, the copies and renames of that, and the
folders of `save_checkpoint`. Any other file may be one that the replay needs, such as its data.
"""

import functools
import glob
import os
import sys
import threading
import warnings
import zipfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from driftsum.torch._checkpoint.folder import PUBLISHED

# A module, its function, and which argument that writes to.
_SAVERS = (
    ("torch.serialization", "_open_zipfile_writer", 0),
    ("safetensors.torch", "serialize_file", 1),
)
_MOVERS = ("shutil", "copyfile"), ("os", "rename"), ("os", "replace")
# A script may count on its removal of what these make.
_MAKERS = (
    *(("os", name, 1) for name in ("rename", "replace", "link", "symlink")),
    *(("shutil", name, 1) for name in ("copytree", "move")),
    ("os", "mkdir", 0),
)
# A script that removes one path this often after a loop is waiting for it to go.
_MOST_REMOVALS = 10
_STAYS = "{} stays as it is. This rank only replays the line that would have changed it"


class _Files:
    """A process has one set of writers, whatever jobs it is in."""

    def __init__(self) -> None:
        self._originals: list[tuple[object, str, object]] = []
        self._is_needed: Callable[[], bool] = lambda: True
        self._caller = 0, 0
        # The paths that the replay has saved to, or would have, and those that it has made.
        self._saved, self._made = set[str](), set[str]()
        self._unremoved = Counter[str]()

    def protect(self, is_needed: Callable[[], bool] = lambda: True) -> None:
        """`is_needed` is asked at each save."""
        self.release()
        self._unremoved = Counter(dict.fromkeys(self._unremoved, 0))
        self._is_needed, self._caller = is_needed, (os.getpid(), threading.get_ident())
        for module, name, index in _SAVERS:
            self._patch(module, name, functools.partial(self._save, index))
        for module, name in _MOVERS:
            self._patch(module, name, functools.partial(self._move, module == "os"))
        for module, name, index in _MAKERS:
            self._patch(module, name, functools.partial(self._make, index, name))
        self._patch("os", "remove", self._remove)
        self._patch("os", "unlink", self._remove)
        self._patch("shutil", "rmtree", self._remove_folder)

    def release(self) -> None:
        while self._originals:
            setattr(*self._originals.pop())

    def forget(self) -> None:
        """The replay is over."""
        self._saved.clear()
        self._made.clear()
        self._unremoved.clear()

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
        is_cut = not index and not is_open and _is_archive(path) and not zipfile.is_zipfile(path)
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

    def _make(
        self, index: int, name: str, make: Callable[..., Any], *arguments: Any, **options: Any
    ) -> Any:
        """What a removal has left stays in place of what the script would put there."""
        target = arguments[index] if arguments[index:] else options.get("dst", options.get("path"))
        if self._unremoved and (path := _path_of(target)) and os.path.exists(path):
            is_left = any(Path(path).is_relative_to(it) for it in self._unremoved)
            if is_left and (os.path.isdir(path) or name.endswith("link")):
                return target if name in ("copytree", "move") else None
        return make(*arguments, **options)

    def _remove(self, remove: Callable[..., Any], *arguments: Any, **options: Any) -> None:
        path = None if options or os.path.islink(arguments[0]) else _path_of(arguments[0])
        if not (path and _is_saved(path) and self._is_needed() and self._spares(path)):
            remove(*arguments, **options)
        elif self._is_awaited(path):
            # The file that is one too many may be an old one that the replay has made again.
            kind = os.path.dirname(path), Path(path).suffix
            made = [it for it in self._made if (os.path.dirname(it), Path(it).suffix) == kind]
            remove(max(filter(os.path.isfile, made), key=os.path.getmtime, default=path))

    def _remove_folder(self, remove: Callable[..., Any], *arguments: Any, **options: Any) -> None:
        """A replayed `save_checkpoint` writes nothing, so this may be the only checkpoint."""
        path = _path_of(arguments[0]) if arguments else None
        if path and glob.glob(f"save-*/{PUBLISHED}", root_dir=path) and not self._is_awaited(path):
            warnings.warn(_STAYS.format(path), stacklevel=1)
        elif not path or os.path.lexists(path):
            # One that is missing may be a checkpoint that the job has removed long ago.
            remove(*arguments, **options)

    def _is_awaited(self, path: str) -> bool:
        """Counts a removal that is to be left out. `while len(files) > 3` would never end."""
        self._unremoved[path] += 1
        return self._unremoved[path] > _MOST_REMOVALS

    def _spares(self, path: str, is_lost: bool = False) -> bool:
        self._saved.add(path)
        # `tempfile` makes an empty one first.
        if is_lost or path in self._made or not (os.path.isfile(path) and os.path.getsize(path)):
            self._made.add(path)
            return False
        warnings.warn(_STAYS.format(path), stacklevel=1)
        return True


files = _Files()


def _path_of(file: object) -> str | None:
    if isinstance(file, int):
        file = f"/proc/self/fd/{file}"
    return os.path.realpath(file) if isinstance(file, str | os.PathLike) else None


def _is_archive(path: str) -> bool:
    """Whether it begins as a file of `torch.save` does, with an entry `data.pkl`."""
    if not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return False
    with open(path, "rb") as file:
        return (head := file.read(512)).startswith(b"PK") and b"/data.pkl" in head


def _is_saved(path: str) -> bool:
    return path.endswith(".safetensors") or _is_archive(path)
