"""Lets Ctrl-C end the waits that Python's own handler cannot reach.

DDP's `backward()` waits for futures in C++, and on a GPU it runs hooks in another thread. Either
way the main thread executes no Python, so it raises `KeyboardInterrupt` only once the wait is over.
A worker therefore watches for the signal, and fails those waits.
"""

import signal
from collections.abc import Callable, Hashable

import driftsum
from driftsum import _native
from driftsum.torch._backend.workers import Poller, Worker


class InterruptWatch:
    """Polls only while it has something to watch."""

    def __init__(self, worker: Worker) -> None:
        self._waits: dict[Hashable, tuple[int, Callable[[Exception], object]]] = {}
        self._poller = Poller(worker, self._check)

    def add(self, wait: Hashable, fail: Callable[[Exception], object]) -> None:
        """Calls `fail` if Ctrl-C comes before the wait is removed."""
        self._waits[wait] = _native.interrupts(), fail
        self._poller.ask()

    def remove(self, wait: Hashable) -> None:
        self._waits.pop(wait, None)

    def _check(self) -> bool:
        # The program's own handler may only want to note the signal, and let the step finish.
        needed = 1 if signal.getsignal(signal.SIGINT) is signal.default_int_handler else 2
        count = _native.interrupts()
        for count_at_start, fail in self._waits.copy().values():
            if count - count_at_start >= needed:
                fail(driftsum.Error("Ctrl-C ended the wait. The operation itself goes on"))
        return bool(self._waits)
