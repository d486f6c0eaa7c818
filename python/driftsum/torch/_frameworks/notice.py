"""Lets a framework save at SIGTERM, which then takes its usual course."""

import contextlib
import ctypes
import os
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any

from driftsum.torch._replica.attempts import _NOTICES

# More than any `struct sigaction`. Python can't put a handler back that it didn't install.
_ACTION_BYTES = 512


@contextlib.contextmanager
def handlers_put_off() -> Iterator[None]:
    """The script's handlers for the signals that announce a job's end run after this block."""
    is_main = threading.current_thread() is threading.main_thread()
    handlers = {
        number: it
        for number in (*_NOTICES, signal.SIGINT, signal.SIGHUP)
        if is_main and callable(it := signal.getsignal(number))
        if it is not signal.default_int_handler
    }
    due: dict[Any, Any] = {}
    try:
        for number in handlers:
            _swap(number, due.__setitem__)
        yield
    finally:
        for number, handler in handlers.items():
            _swap(number, handler)
        for number, frame in due.items():
            handlers[number](number, frame)


def _swap(number: int, handler: Any) -> None:
    """A library's own handler, which passes the signal on to Python's, stays in front."""
    sigaction, action = ctypes.CDLL(None).sigaction, ctypes.create_string_buffer(_ACTION_BYTES)
    sigaction(number, None, action)
    signal.signal(number, handler)
    sigaction(number, action, None)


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
