"""Tells whether a late `update` has read a file that was changed after its block.

A file can't be turned back, since others may be using it. And a path that `update` names may be
that of a log, which it only writes. So we watch what it really opens, by Python's audit events.
"""

import contextlib
import functools
import os
import stat
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

# Linux takes a file's times from this clock, which lags by a tick or more.
_CLOCK_REALTIME_COARSE = 5

# By thread, what to tell of each file that it opens.
_watchers: dict[int, Callable[[Any, int], None]] = {}


class Reads:
    """Made when the block is left. It doesn't see a file that is open already, or native code's."""

    def __init__(self) -> None:
        self._since = _moment()

    def first_changed_in(self, update: Callable[[], object]) -> str | None:
        """Runs `update`. Names a file that it has read, and that had changed before it began."""
        changed: list[str] = []
        until, thread = _moment(), threading.get_ident()

        def watch(path: Any, flags: int) -> None:
            with contextlib.suppress(OSError, TypeError, ValueError):
                name, file = os.path.abspath(os.fsdecode(path)), os.stat(path)
                if self._since < file.st_ctime_ns <= until and _is_an_input(name, file, flags):
                    changed.append(name)

        _listen()
        _watchers[thread] = watch
        try:
            update()
        finally:
            del _watchers[thread]
        return changed[0] if changed else None


def _moment() -> int:
    """The time now. Files that are changed after this has returned get a later one."""
    now = time.time_ns()
    # The second comparison ends the wait if somebody sets the clock back.
    while time.clock_gettime_ns(_CLOCK_REALTIME_COARSE) <= now <= time.time_ns():
        time.sleep(0.001)
    return now


def _is_an_input(name: str, file: os.stat_result, flags: int) -> bool:
    is_output = flags & (os.O_WRONLY | os.O_TRUNC | os.O_APPEND)
    # The kernel's files get their times when first opened, and any process caches bytecode.
    is_incidental = name.startswith(("/proc/", "/sys/")) or "/__pycache__/" in name
    return stat.S_ISREG(file.st_mode) and not is_output and not is_incidental


@functools.cache
def _listen() -> None:
    """A hook can't be removed, so a process gets it only with its first late `update`."""

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and (watch := _watchers.get(threading.get_ident())):
            watch(arguments[0], arguments[2])

    sys.addaudithook(hook)
