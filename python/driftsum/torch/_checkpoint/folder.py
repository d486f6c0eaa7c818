"""A checkpoint's folder, which always holds one whole checkpoint, whichever writers fail.

Each save writes to a subfolder of its own, and is published by renaming one file to `.metadata`,
which names the files in that subfolder. So no file of a published checkpoint is ever written to.

A writer may be paused at any line, and wake after a later save has been published. So a save first
makes a ticket, and only then lists the others: of any two, at least one sees the other. The later
one cancels the earlier before it publishes, and the earlier gives way if it sees the later.
"""

import contextlib
import errno
import os
import pickle
import re
import secrets
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import url_to_fs
from fsspec.implementations.local import LocalFileSystem
from torch.distributed.checkpoint._storage_utils import _storage_setup
from torch.distributed.checkpoint.metadata import Metadata

import driftsum

Folder = str | os.PathLike[str]

_ENTRY = re.compile(r"(save-(\d+)-[0-9a-f]{16})(\.ticket)?")
FORMAT = 1
"""Raise it whenever an earlier version would misread what is saved, by `Replica` or TorchTitan.

It is an attribute of the metadata, which PyTorch ignores. The oldest checkpoints have none.
"""


def opened(folder: Folder) -> tuple[AbstractFileSystem, str]:
    files, path = url_to_fs(os.fspath(folder), skip_instance_cache=True)
    return files, path


def absolute(folder: Folder) -> str:
    """A name that PyTorch reads as fsspec does. Only fsspec expands `~`."""
    files, path = opened(folder)
    return path if isinstance(files, LocalFileSystem) else os.fspath(folder)


def refresh(files: AbstractFileSystem, folder: str) -> None:
    """Makes other hosts' changes to the folder's names visible.

    NFS remembers for up to a minute which names exist, unless this host changes the folder too.
    """
    files.invalidate_cache()
    if isinstance(files, LocalFileSystem):
        with contextlib.suppress(OSError):
            files.touch(probe := f"{folder}/.look-{secrets.token_hex(8)}")
            files.rm_file(probe)


def reader_of(folder: Folder) -> Any:
    """PyTorch's reader of a checkpoint, unless a later version of Driftsum has written that."""
    reader: Any = _storage_setup(None, absolute(folder), reader=True)
    metadata = reader.read_metadata()
    if (version := getattr(metadata, "driftsum_format", 0)) > FORMAT:
        raise driftsum.ConfigError(
            f"the checkpoint in {folder} has format {version}, and this version of Driftsum reads "
            f"only formats up to {FORMAT}. Upgrade Driftsum to load it"
        )
    # If another save replaces this one meanwhile, reading must fail, and not mix the two.
    reader.read_metadata = lambda *_, **__: metadata
    return reader


def version_of(folder: Folder) -> object:
    """Something that changes whenever a save is published there. None if it holds no checkpoint."""
    files, path = opened(folder)
    try:
        return files.ukey(f"{path}/.metadata")
    except FileNotFoundError:
        return None


def cancel_saves(folder: Folder) -> None:
    """Call it before deleting a folder, or a paused writer could publish the remains."""
    files, path = opened(folder)
    with contextlib.suppress(OSError):
        for name in {entry[1] for entry in _entries(files.ls(path, detail=False))}:
            _cancel(files, path, name)


def has_ticket(folder: Folder, name: str) -> bool:
    """Whether the save of this name is still under way, and not cancelled."""
    files, path = opened(folder)
    refresh(files, path)
    return bool(files.exists(f"{path}/{name}.ticket"))


def _cancel(files: AbstractFileSystem, folder: str, name: str) -> None:
    for path in (f"{folder}/{name}.ticket", f"{folder}/{name}/.unpublished"):
        with contextlib.suppress(FileNotFoundError):
            files.rm_file(path)


def _entries(paths: list[str]) -> list[re.Match[str]]:
    names = (path.rstrip("/").rpartition("/")[2] for path in paths)
    return [entry for name in names if (entry := _ENTRY.fullmatch(name))]


class Save:
    """One try at writing a checkpoint. Only the first rank of the replica that writes has one."""

    def __init__(self, folder: Folder, iteration: int) -> None:
        self._files, self._folder = opened(folder)
        self._is_local = isinstance(self._files, LocalFileSystem)
        self._iteration = iteration
        self.name = f"save-{iteration}-{secrets.token_hex(8)}"
        """Of its subfolder."""
        # Each other save's name, and its iteration.
        self._others: dict[str, int] = {}
        self._error: OSError | None = None
        self._may_be_published = False

    def announce(self) -> None:
        """An error is left to `may_begin`, from which the whole replica hears of it."""
        try:
            self._files.makedirs(self._folder, exist_ok=True)
            self._files.pipe_file(self._ticket(self.name), b"")
            paths = self._files.ls(self._folder, detail=False)
        except OSError as error:
            self._error, paths = error, []
        for entry in _entries(paths):
            if entry[1] != self.name:
                self._others[entry[1]] = int(entry[2])

    def may_begin(self, is_confirmed: bool) -> bool:
        """`is_confirmed`: this replica has taken part in a call of the job since `announce`.

        Then the job had not gone on without it, so all that it has listed are earlier saves, even
        those of a longer run before this one. Otherwise only their iterations can tell.
        """
        if self._error:
            raise self._error
        if is_confirmed:
            return True
        if any(it > self._iteration for it in self._others.values()):
            return False
        self._others = {name: it for name, it in self._others.items() if it < self._iteration}
        return True

    def is_cancelled(self) -> bool:
        refresh(self._files, self._folder)
        return not self._files.exists(self._ticket(self.name))

    def publish(self, metadata: Metadata) -> bool:
        """Says whether the folder now holds this save, on the disk, or was taken by a later one."""
        draft, published = self._draft(self.name), f"{self._folder}/.metadata"
        try:
            if metadata.storage_data is None:
                # What `save` returns in PyTorch 2.11 doesn't say where the tensors lie.
                written = self._files.cat_file(f"{self._folder}/{self.name}/.metadata")
                metadata = pickle.loads(written)
            for place in metadata.storage_data.values():
                place.relative_path = f"{self.name}/{place.relative_path}"
            self._check_files(metadata)
            vars(metadata).update(driftsum_format=FORMAT)
            self._files.pipe_file(draft, pickle.dumps(metadata))
            self._sync(draft, f"{self._folder}/{self.name}", self._folder)
            # Whoever takes the ticket after this line also deletes the draft, and the rename fails.
            if self.is_cancelled():
                return False
            for name in self._others:
                _cancel(self._files, self._folder, name)
            self._may_be_published = True
            (os.replace if self._is_local else self._files.mv)(draft, published)
        except FileNotFoundError:
            if self.is_cancelled():
                return False
            raise
        # Any of the folders above may be new too.
        self._sync(self._folder, *Path(self._folder).parents)
        for name in self._others:
            self._remove(name)
        return True

    def close(self) -> None:
        with contextlib.suppress(OSError):
            if not self._may_be_published:
                self._remove(self.name)
            self._files.rm_file(self._ticket(self.name))

    def _check_files(self, metadata: Metadata) -> None:
        """Each rank has written its own, and has made the folder if its host lacked that."""
        places = sorted(metadata.storage_data.values(), key=lambda it: it.offset + it.length)
        for name, end in {it.relative_path: it.offset + it.length for it in places}.items():
            # Reading asks the server, whereas NFS may give a size from its cache.
            with contextlib.suppress(FileNotFoundError):
                if self._files.cat_file(f"{self._folder}/{name}", start=end - 1, end=end):
                    continue
            raise FileNotFoundError(
                f"{self._folder}/{name} is missing or too short, though its rank has written it. "
                "All ranks of a replica must name one folder, which their hosts share. The folder "
                "keeps the checkpoint that it had"
            )

    def _remove(self, name: str) -> None:
        # Its writer may still be making files there. The next save to this folder tries again.
        with contextlib.suppress(OSError):
            self._files.rm(f"{self._folder}/{name}", recursive=True)

    def _ticket(self, name: str) -> str:
        return f"{self._folder}/{name}.ticket"

    def _draft(self, name: str) -> str:
        return f"{self._folder}/{name}/.unpublished"

    def _sync(self, *paths: Folder) -> None:
        for path in paths if self._is_local else ():
            try:
                descriptor = os.open(path, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)
            except OSError as error:
                # Some file systems can't sync a folder, and one far above may not be readable.
                if error.errno not in (errno.EINVAL, errno.ENOTSUP, errno.EROFS, errno.EACCES):
                    raise
