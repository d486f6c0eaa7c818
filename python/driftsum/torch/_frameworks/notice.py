"""Lets a framework save at SIGTERM, which then takes its usual course."""

import contextlib
import ctypes
import os
import signal
import threading
from collections.abc import Callable, Iterator

# More than any `struct sigaction`. Python can't put a handler back that it didn't install.
_ACTION_BYTES = 512


class Notice:
    def __init__(self) -> None:
        self._is_due = self._is_safe = False
        self._act: Callable[[], None] = lambda: None

    @contextlib.contextmanager
    def heeded(self, save: Callable[[], object]) -> Iterator[None]:
        """Puts the signal off until `save` has run in a `safe` block, or this block ends."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        sigaction, action = ctypes.CDLL(None).sigaction, ctypes.create_string_buffer(_ACTION_BYTES)
        sigaction(signal.SIGTERM, None, action)
        handler, pid = signal.getsignal(signal.SIGTERM), os.getpid()

        def pass_on() -> None:
            signal.signal(signal.SIGTERM, handler or signal.SIG_DFL)
            sigaction(signal.SIGTERM, action, None)
            if self._is_due:
                self._is_due = False
                signal.raise_signal(signal.SIGTERM)

        def act() -> None:
            self._is_safe = False
            try:
                save()
            finally:
                pass_on()

        def handle(*_: object) -> None:
            self._is_due = True
            if os.getpid() != pid:
                pass_on()
            elif self._is_safe:
                act()

        self._act = act
        signal.signal(signal.SIGTERM, handle)
        try:
            yield
        finally:
            pass_on()

    @contextlib.contextmanager
    def safe(self) -> Iterator[None]:
        """Round a wait between two training steps, where a launcher holds a job that must leave."""
        self._is_safe = True
        try:
            if self._is_due:
                self._act()
            yield
        finally:
            self._is_safe = False
