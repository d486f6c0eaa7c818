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
import time
from pathlib import Path
from typing import Any, NamedTuple

from fsspec import AbstractFileSystem
from fsspec.core import url_to_fs
from fsspec.implementations.local import LocalFileSystem
from torch.distributed.checkpoint._storage_utils import _storage_setup
from torch.distributed.checkpoint.metadata import Metadata

import driftsum
from driftsum import _native

Folder = str | os.PathLike[str]

_ENTRY = re.compile(r"(save-(\d+)-[0-9a-f]{16}((?:-\d+){6})?)(\.ticket|\.failed)?")
PUBLISHED = ".published"
"""In a save's subfolder, once the folder's `.metadata` names that and is on the disk."""
FORMAT = 2
"""Raise it whenever an earlier version would misread what is saved, by `Replica` or TorchTitan.

It is an attribute of the metadata, which PyTorch ignores. The oldest checkpoints have none.
"""


class Occasion(NamedTuple):
    """Which call of `save_checkpoint` it is. Every rank that makes the call works out the same."""

    iteration: int
    run: int
    commits: int
    attempt: int
    """In a body, which attempt at the next commit. Otherwise 0."""
    repeat: int
    """How many such calls have named this folder before."""


class Found(NamedTuple):
    """A save, as its names in the folder show it. Only `Replica`'s own have an `occasion`."""

    name: str
    iteration: int
    has_ticket: bool
    has_failed: bool
    occasion: Occasion | None = None
    replica: int = 0
    began: float = 0


def opened(folder: Folder) -> tuple[AbstractFileSystem, str]:
    files, path = url_to_fs(os.fspath(folder), skip_instance_cache=True)
    return files, path


def absolute(folder: Folder) -> str:
    """A name that PyTorch reads as fsspec does. Only fsspec expands `~`."""
    files, path = opened(folder)
    return path if isinstance(files, LocalFileSystem) else os.fspath(folder)


def make(files: AbstractFileSystem, folder: str) -> None:
    """Below a bare mount point, a save would be confirmed that no other host can load."""
    if isinstance(files, LocalFileSystem):
        _native.check_mount(folder)
    files.makedirs(folder, exist_ok=True)


def probe(files: AbstractFileSystem, folder: str) -> None:
    """Raises if the folder takes no file."""
    files.pipe_file(path := f"{folder}/.look-{secrets.token_hex(8)}", b"")
    files.rm_file(path)


def names_in(files: AbstractFileSystem, folder: str) -> set[str]:
    """NFS remembers for a minute which names exist, unless this host changes the folder too."""
    files.invalidate_cache()
    if isinstance(files, LocalFileSystem):
        with contextlib.suppress(OSError):
            probe(files, folder)
    try:
        return {path.rstrip("/").rpartition("/")[2] for path in files.ls(folder, detail=False)}
    except OSError as error:
        if isinstance(error, FileNotFoundError) or error.errno == errno.ESTALE:
            return set()
        raise


def saves_in(files: AbstractFileSystem, folder: str) -> list[Found]:
    names, saves = names_in(files, folder), {}
    for entry in filter(None, map(_ENTRY.fullmatch, sorted(names))):
        name, iteration = entry[1], int(entry[2])
        saves[name] = Found(name, iteration, f"{name}.ticket" in names, f"{name}.failed" in names)
        if entry[3]:
            *when, replica, began_ms = map(int, entry[3][1:].split("-"))
            saves[name] = Found(
                *saves[name][:4], Occasion(iteration, *when), replica, began_ms / 1000
            )
    return list(saves.values())


def published_among(files: AbstractFileSystem, folder: str, saves: list[Found]) -> Found | None:
    """The save whose files the folder's `.metadata` names."""
    try:
        places = pickle.loads(files.cat_file(f"{folder}/.metadata")).storage_data.values()
        name = next(iter(places)).relative_path.partition("/")[0]
    except Exception:
        # Whatever is wrong with the old checkpoint must not hinder a new one.
        return None
    return next((it for it in saves if it.name == name), None)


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
        for save in saves_in(files, path):
            _cancel(files, path, save.name)


def has_ticket(folder: Folder, name: str) -> bool:
    """Whether the save of this name is still under way, and not cancelled."""
    return f"{name}.ticket" in names_in(*opened(folder))


def _cancel(files: AbstractFileSystem, folder: str, name: str) -> None:
    for path in (f"{folder}/{name}.ticket", f"{folder}/{name}/.unpublished"):
        with contextlib.suppress(FileNotFoundError):
            files.rm_file(path)


class Save:
    """One try at writing a checkpoint. Only the first rank of the replica that writes has one."""

    def __init__(
        self, folder: Folder, iteration: int, by: tuple[Occasion, int] | None = None
    ) -> None:
        """`by` has the replica that writes."""
        self._files, self._folder = opened(folder)
        self._is_local = isinstance(self._files, LocalFileSystem)
        self._iteration = iteration
        self.name = f"save-{iteration}-{secrets.token_hex(8)}"
        """Of its subfolder."""
        if by:
            self.name += "".join(f"-{it}" for it in (*by[0][1:], by[1], time.time_ns() // 10**6))
        # Each other save's name, and its iteration.
        self._others: dict[str, int] = {}
        self._error: OSError | None = None
        self._may_be_published = False

    def announce(self) -> list[Found]:
        """Gives the other saves. An error is left to `may_begin`."""
        try:
            make(self._files, self._folder)
            self._files.pipe_file(self._ticket(self.name), b"")
            others = [it for it in saves_in(self._files, self._folder) if it.name != self.name]
        except OSError as error:
            self._error, others = error, []
        self._others = {it.name: it.iteration for it in others}
        return others

    def make_room(self, names: set[str]) -> None:
        """Deletes these saves at once. They must have ended, and been replaced."""
        for name in names:
            self._remove(name)

    def spare(self, names: set[str]) -> None:
        """Leaves these saves alone. Two that cancelled each other would both fail."""
        self._others = {name: it for name, it in self._others.items() if name not in names}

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
        return not self._error and f"{self.name}.ticket" not in names_in(self._files, self._folder)

    def publish(self, metadata: Metadata, keeps_the_old: bool = False) -> bool:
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
        # A later save may have removed this one already.
        with contextlib.suppress(FileNotFoundError):
            self._files.pipe_file(f"{self._folder}/{self.name}/{PUBLISHED}", b"")
        for name in () if keeps_the_old else self._others:
            self._remove(name)
            self._remove(f"{name}.failed")
        return True

    def close(self, has_failed: bool = False) -> None:
        """A failure leaves a sign for the ranks that wait, until the next save is published."""
        if not self._may_be_published:
            self._remove(self.name)
        with contextlib.suppress(OSError):
            if has_failed:
                self._files.mv(self._ticket(self.name), f"{self._folder}/{self.name}.failed")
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
