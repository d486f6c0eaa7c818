"""Lets Ctrl-C end the waits that Python's own handler cannot reach.

DDP's `backward()` waits for futures in C++, and on a GPU it runs hooks in another thread. Either
way the main thread executes no Python, so it raises `KeyboardInterrupt` only once the wait is over.
A worker thread therefore watches for the signal, and fails the operations that are waited for.
"""

import concurrent.futures
import contextlib
import signal
import threading
import time
from collections.abc import Callable

import driftsum
from driftsum import _native

POLL_S = 0.05

Outcome = concurrent.futures.Future[None]


class InterruptWatch:
    """Polls only while it has something to watch."""

    def __init__(self, run: Callable[[Callable[[], None]], None]) -> None:
        """`run` starts a task in a worker thread."""
        self._run = run
        self._lock = threading.Lock()
        self._counts_at_start: dict[Outcome, int] = {}
        self._is_polling = False

    def add(self, outcome: Outcome) -> None:
        """Fails `outcome` if Ctrl-C comes before it is done."""
        if outcome.done():
            return
        with self._lock:
            self._counts_at_start.setdefault(outcome, _native.interrupts())
            was_polling, self._is_polling = self._is_polling, True
        outcome.add_done_callback(self._remove)
        if not was_polling:
            self._run(self._poll)

    def _remove(self, outcome: Outcome) -> None:
        with self._lock:
            self._counts_at_start.pop(outcome, None)

    def _poll(self) -> None:
        while True:
            time.sleep(POLL_S)
            with self._lock:
                watched = list(self._counts_at_start.items())
                if not watched:
                    self._is_polling = False
                    return
            # The program's own handler may only want to note the signal, and let the step finish.
            needed = 1 if signal.getsignal(signal.SIGINT) is signal.default_int_handler else 2
            count = _native.interrupts()
            for outcome, count_at_start in watched:
                if count - count_at_start >= needed:
                    error = driftsum.Error("Ctrl-C ended the wait. The operation itself goes on")
                    settle(outcome, error)


def settle(outcome: Outcome, error: BaseException | None) -> None:
    """Sets an outcome, unless that has been done: an operation and an interrupt may race."""
    with contextlib.suppress(concurrent.futures.InvalidStateError):
        outcome.set_result(None) if error is None else outcome.set_exception(error)
