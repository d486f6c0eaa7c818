"""Writes a framework's checkpoints so that none is ever seen half written, whoever is lost.

A writer may be paused at any line, and wake after another has taken over. So each writes into a
draft folder with a ticket in it, and a later writer first deletes the earlier ones' tickets.

A folder that exists can't be replaced in one step. Its draft is marked as whole before any file
moves, so whoever next writes or loads there can finish the moves. Until then the folder may lack
files, but never has old ones beside new ones.
"""

import contextlib
import errno
import filecmp
import logging
import os
import re
import secrets
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

from driftsum.torch._frameworks.team import Team

_DRAFT, _TICKET, _WHOLE, _OLD = ".unfinished-", ".ticket", ".whole", ".old"
# A model in one form must not stay beside its successor in another, which a loader might pass over.
_WEIGHTS = re.compile(
    r"((?:pytorch_)?model)(?:-\d{5}-of-\d{5})?\.(safetensors|bin)(?:\.index\.json)?"
)
# Some file systems keep times in whole seconds.
_SLACK_S = 1
# Others' drafts that this rank has seen while it was cut off, with the name that it was writing.
_doubtful: list[tuple[Path, str]] = []
# The times of the files that this rank has published.
_own_times: set[float] = set()


def publish(team: Team, path: str | os.PathLike[str], write: Callable[[Path], object]) -> None:
    """All ranks call it. `write` makes a file or a folder, whose name is that of `path`."""
    path = Path(os.path.abspath(path))
    if team.is_writing and any(it.startswith(_DRAFT) for it in path.parts):
        write(path)
    else:
        team.by_first(lambda: _publish(team, path, write), may_be_doubled=True)


def finish_moves(folder: str | os.PathLike[str]) -> None:
    """Before a load: completes a save whose writer was lost as it put the files in place."""
    for mark in list(Path(folder).glob(f"{_DRAFT}*/{_WHOLE}")):
        # From here on that writer can set nothing aside, if it was only paused.
        shutil.rmtree(mark.with_name(_OLD), ignore_errors=True)
        with contextlib.suppress(FileNotFoundError):
            _move(mark.with_name(mark.read_text()), Path(folder))
        shutil.rmtree(mark.parent, ignore_errors=True)


def remove(team: Team, choose: Callable[[], Iterable[str | Path]]) -> None:
    """Deletes old checkpoints' folders, but never by a choice that a pause has made stale."""

    def act() -> None:
        chosen = list(choose())
        for path in chosen if team.confirm() else ():
            # Out of sight first, so that nobody resumes from a part of it.
            draft = _new_draft(Path(path).parent)
            with contextlib.suppress(FileNotFoundError):
                os.rename(path, draft)
            shutil.rmtree(draft, ignore_errors=True)

    team.by_first(act)


def cancel_earlier_drafts() -> None:
    """Call it only once the job has counted this rank in, so that their writers are past them."""
    while _doubtful:
        _cancel(*_doubtful.pop())


def _new_draft(folder: Path) -> Path:
    return folder / f"{_DRAFT}{secrets.token_hex(8)}"


def _publish(team: Team, path: Path, write: Callable[[Path], object]) -> None:
    # A folder that exists may be a mount point, across which nothing can be renamed.
    (draft := _new_draft(path if path.is_dir() else path.parent)).mkdir(parents=True)
    try:
        (draft / _TICKET).write_text(path.name)
        others = [it for folder in (path, path.parent) for it in folder.glob(f"{_DRAFT}*")]
        _doubtful.extend((it, path.name) for it in others if it != draft)
        if is_current := team.confirm_soon():
            cancel_earlier_drafts()
        elif path.exists() and not team.may_replace:
            return _leave(team, path)
        write(source := draft / path.name)
        _sync(source, *source.rglob("*"))
        finish_moves(path)
        if not is_current and (
            _is_outdated(team, source, path) or (path.exists() and not team.may_replace)
        ):
            return _leave(team, path)
        _own_times.update(new.lstat().st_mtime for new, _ in _pairs(source, path))
        (draft / _TICKET).stat()
        if draft.parent == path and source.is_dir():
            _merge(source, path)
        else:
            _move(source, path)
        _sync(draft.parent)
    finally:
        if not (draft / _WHOLE).exists():
            shutil.rmtree(draft, ignore_errors=True)


def _leave(team: Team, path: Path) -> None:
    logging.getLogger("driftsum").warning(
        "rank %d is cut off, and leaves %s to the rank that may have saved there since",
        team.rank,
        path,
    )


def _is_outdated(team: Team, source: Path, target: Path) -> bool:
    """Whether another rank has written there since this one was last known to be in the job.

    It compares only the file system's own times. The script may have put a configuration or a
    tokenizer there itself, but another rank's save has every file, or at least the weights.
    """
    os.utime(ticket := source.with_name(_TICKET))
    since = ticket.stat().st_mtime - team.seconds_apart + _SLACK_S
    pairs = sorted(_pairs(source, target), key=lambda it: it[0].lstat().st_size)
    times = {old: old.lstat().st_mtime for _, old in pairs if os.path.lexists(old)}
    newer = [old for old, it in times.items() if it > since and it not in _own_times]
    has_weights = any(it == pairs[-1][1] or _WEIGHTS.fullmatch(it.name) for it in newer)
    return has_weights and (len(newer) == len(pairs) or team.is_cut_off)


def _pairs(source: Path, target: Path) -> list[tuple[Path, Path]]:
    found = (it for it in (source, *source.rglob("*")) if not it.is_dir())
    return [(it, target / it.relative_to(source)) for it in found]


def _merge(source: Path, target: Path) -> None:
    """Each step is a rename into or out of the draft, which fails once another has finished it."""
    pairs = _pairs(source, target)
    changed = [it for it in pairs if it[1].is_file() and not filecmp.cmp(*it, shallow=False)]
    # The largest is replaced in one step, so a folder in which only it changes is always whole.
    changed.sort(key=lambda it: -it[0].stat().st_size)
    forms = {it.groups() for new in source.iterdir() if (it := _WEIGHTS.fullmatch(new.name))}
    stale = [
        old
        for old in target.iterdir()
        if (it := _WEIGHTS.fullmatch(old.name))
        and it.groups() in forms
        and not (source / old.name).exists()
    ]
    source.with_name(_OLD).mkdir()
    os.rename(source.with_name(_TICKET), source.with_name(_WHOLE))
    with contextlib.suppress(FileNotFoundError):
        _sync(source.parent, target)
        for number, old in enumerate(stale + [old for _, old in changed[1:]]):
            os.rename(old, source.with_name(_OLD) / str(number))
        if changed:
            os.replace(*changed[0])
    finish_moves(target)


def _sync(*paths: Path) -> None:
    for path in paths:
        if not path.is_symlink():
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            except OSError as error:
                if error.errno not in (errno.EINVAL, errno.ENOTSUP):
                    raise
            finally:
                os.close(descriptor)


def _cancel(draft: Path, name: str) -> None:
    """A draft of another name may be another job's."""
    with contextlib.suppress(OSError):
        if (draft / _TICKET).read_text() == name:
            (draft / _TICKET).unlink()
            shutil.rmtree(draft)


def _move(source: Path, target: Path) -> None:
    """A folder that exists keeps the files that the checkpoint doesn't have."""
    try:
        if not target.is_dir():
            return os.replace(source, target)
    except OSError:
        # A rank that is cut off may have published the same folder just now.
        if not target.is_dir():
            raise
    for it in list(source.iterdir()):
        # Several ranks may be finishing the same moves.
        with contextlib.suppress(FileNotFoundError):
            _move(it, target / it.name)
