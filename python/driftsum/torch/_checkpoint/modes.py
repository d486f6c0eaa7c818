"""Which modules train and which parameters are frozen, for a resumed run's first body.

Those are the modes with which the script goes back to training: as `on_commit` returns, or as the
next loop begins. A save in the midst of an evaluation can't know them yet, so it holds a guess
until then. If that was wrong, a file beside it corrects it.
"""

import contextlib
import json
import os
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from fsspec.implementations.local import LocalFileSystem
from torch import Tensor, nn

from driftsum.torch._checkpoint.folder import (
    Folder,
    names_in,
    opened,
    published_among,
    saves_in,
)

_Flags = dict[tuple[str, str], bool]
"""`requires_grad` by a module's path and a parameter's name, and `training` by the path and ""."""
Modes = dict[str, tuple[bool, dict[str, bool]]]
"""The same, as a checkpoint holds it."""


class _Unsettled:
    """A save that has had to guess. It follows a local folder that the script renames."""

    def __init__(self, folder: Folder, iteration: int, guess: _Flags) -> None:
        self._files, self._root = opened(folder)
        self._iteration, self.guess = iteration, guess
        if isinstance(self._files, LocalFileSystem):
            # Another rank may have moved it already.
            with contextlib.suppress(FileNotFoundError):
                weakref.finalize(self, os.close, descriptor := os.open(self._root, os.O_PATH))
                self._root = f"/proc/self/fd/{descriptor}"

    def write(self, name: str, text: str) -> None:
        files, root = self._files, self._root
        if is_local := isinstance(files, LocalFileSystem):
            root = os.path.realpath(root)
        save = published_among(files, root, saves_in(files, root))
        if not save or save.iteration != self._iteration:
            return
        path, draft = (f"{root}/{save.name}/{it}{name}" for it in ("", "."))
        # A later save may have removed this one.
        with contextlib.suppress(FileNotFoundError):
            if not is_local:
                files.pipe_file(path, text.encode())
                return
            with open(draft, "wb", buffering=0) as file:
                file.write(text.encode())
                os.fsync(file)
            os.replace(draft, path)


class SavedModes:
    def __init__(
        self,
        modules: Mapping[str, nn.Module],
        parameters: Mapping[str, Mapping[str, Tensor]],
        shard: int,
        size: int,
    ) -> None:
        self._modules, self._parameters = modules, parameters
        self._shard, self._size = shard, size
        self.note()

    def note(self) -> None:
        """Notes those of training. A script may well save between `eval()` and `train()`."""
        self._in_training = self._now()
        self._saves: list[_Unsettled] = []

    def guess(self) -> Modes:
        flags = self._guess()
        return {
            path: (flags[path, ""], {name: flags[path, name] for name in own})
            for path, own in self._parameters.items()
        }

    def note_save(self, save: Callable[[Folder], bool], folder: Folder, iteration: int) -> bool:
        if (has_written := save(folder)) and (in_doubt := self._in_doubt()):
            guess = self._guess()
            self._saves.append(_Unsettled(folder, iteration, {it: guess[it] for it in in_doubt}))
        return has_written

    @contextlib.contextmanager
    def on_commit(self) -> Iterator[None]:
        yield
        self.settle()

    def settle(self) -> None:
        """The script has gone back to training, with the modes that it means to last."""
        now, saves, self._saves = self._now(), self._saves, []
        # A model that is left in `eval()` as a whole is one whose bodies call `train()`.
        self._in_training |= {key: it for key, it in now.items() if key[1] or now["", ""]}
        for save in saves:
            lasting = {key: self._in_training[key] for key in save.guess}
            if lasting != save.guess:
                save.write(self._name, json.dumps([(*key, it) for key, it in lasting.items()]))

    def correct(self, modes: Modes, folder: Folder, metadata: Any) -> None:
        """Applies the corrections that lie beside the save of which `metadata` speaks."""
        files, root = opened(folder)
        save = os.path.dirname(f"{root}/{next(iter(metadata.storage_data.values())).relative_path}")
        names = {it for it in names_in(files, save) if it.startswith("modes-")}
        if any(it.endswith(f"of{self._size}") for it in names):
            names &= {self._name}
        for file in sorted(names):
            for path, name, flag in json.loads(files.cat_file(f"{save}/{file}")):
                is_training, trained = modes[path]
                modes[path] = (is_training, trained | {name: flag}) if name else (flag, trained)

    @property
    def _name(self) -> str:
        return f"modes-{self._shard}of{self._size}"

    def _now(self) -> _Flags:
        flags = {(path, ""): it.training for path, it in self._modules.items()}
        for path, own in self._parameters.items():
            flags |= {(path, name): it.requires_grad for name, it in own.items()}
        return flags

    def _in_doubt(self) -> _Flags:
        return {key: it for key, it in self._now().items() if it != self._in_training[key]}

    def _guess(self) -> _Flags:
        """What is frozen in an evaluation will thaw with its end. Other changes are to last."""
        changed = self._in_doubt()
        is_evaluating = any(not (name or it) for (_, name), it in changed.items())
        return self._in_training | {
            key: it for key, it in changed.items() if key[1] and (it or not is_evaluating)
        }
