"""Writes a framework's checkpoints so that none is ever seen half written, whoever is lost.

A writer may be paused at any line, and wake after another has taken over. So each writes into a
draft folder with a ticket in it, and a later writer first deletes the earlier ones' tickets.
"""

import contextlib
import logging
import os
import secrets
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

from driftsum.torch._frameworks.team import Team

_DRAFT, _TICKET = ".unfinished-", ".ticket"
# Others' drafts that this rank has seen while it was cut off, with the name that it was writing.
_doubtful: list[tuple[Path, str]] = []


def publish(team: Team, path: str | os.PathLike[str], write: Callable[[Path], object]) -> None:
    """All ranks call it. `write` makes a file or a folder, whose name is that of `path`."""
    team.by_first(lambda: _publish(team, Path(os.path.abspath(path)), write), may_be_doubled=True)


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
        if is_current := team.confirm():
            cancel_earlier_drafts()
        elif path.exists():
            logging.getLogger("driftsum").warning(
                "rank %d is cut off, and leaves %s as it is", team.rank, path
            )
            return
        write(draft / path.name)
        (draft / _TICKET).stat()
        if is_current or not path.exists():
            _move(draft / path.name, path)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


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
        _move(it, target / it.name)
