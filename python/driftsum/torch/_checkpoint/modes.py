"""Which modules train and which parameters are frozen, for a resumed run's first body.

`on_commit` may save in the midst of an evaluation, and a save can't know which changes will last.
So it holds a guess. If `on_commit`'s end shows that to be wrong, a file beside it corrects it.
"""

import contextlib
import json
import os
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from fsspec.implementations.local import LocalFileSystem
from torch import Tensor, nn

from driftsum.torch._checkpoint.folder import (
    Folder,
    absolute,
    names_in,
    opened,
    published_among,
    saves_in,
)

_Flags = dict[tuple[str, str], bool]
"""`requires_grad` by a module's path and a parameter's name, and `training` by the path and ""."""
Modes = dict[str, tuple[bool, dict[str, bool]]]
"""The same, as a checkpoint holds it."""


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
        self._saves: dict[str, tuple[int, _Flags, _Flags]] | None = None
        self.note()

    def note(self) -> None:
        """Notes those of training. A script may well save between `eval()` and `train()`."""
        self._in_training = self._now()

    def guess(self) -> Modes:
        flags = self._guess()
        return {
            path: (flags[path, ""], {name: flags[path, name] for name in own})
            for path, own in self._parameters.items()
        }

    def note_save(self, save: Callable[[Folder], bool], folder: Folder, iteration: int) -> bool:
        if (has_written := save(folder)) and self._saves is not None:
            self._saves[absolute(folder)] = iteration, self._guess(), self._in_doubt()
        return has_written

    @contextlib.contextmanager
    def on_commit(self) -> Iterator[None]:
        saves = self._saves = {}
        try:
            yield
        finally:
            self._saves = None
        for folder, (iteration, guess, in_doubt) in saves.items():
            now = self._now()
            # A model that is left in `eval()` as a whole is one whose bodies call `train()`.
            keys = (it for it in in_doubt if it[1] or now["", ""])
            if wrong := [(*it, now[it]) for it in keys if now[it] != guess[it]]:
                self._write(folder, iteration, json.dumps(wrong))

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

    def _write(self, folder: str, iteration: int, text: str) -> None:
        files, root = opened(folder)
        save = published_among(files, root, saves_in(files, root))
        if not save or save.iteration != iteration:
            return
        path, draft = (f"{root}/{save.name}/{it}{self._name}" for it in ("", "."))
        # A later save may have removed this one.
        with contextlib.suppress(FileNotFoundError):
            if not isinstance(files, LocalFileSystem):
                files.pipe_file(path, text.encode())
                return
            with open(draft, "wb", buffering=0) as file:
                file.write(text.encode())
                os.fsync(file)
            os.replace(draft, path)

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
