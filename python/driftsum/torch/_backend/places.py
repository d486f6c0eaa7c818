"""The order in which the calls of the program and of its futures' callbacks must be made."""

import itertools
import threading
from collections.abc import Callable


class _Place(threading.local):
    """Where a call would come in the program if a future's callbacks ran at once, as NCCL's do.

    Ours run later, on a worker's thread, and race with the main thread for a group's next step.
    A callback's places begin with that of its future, so places compare as the calls must come.
    """

    prefix: tuple[int, ...] = ()
    _counter = itertools.count()

    def take(self) -> tuple[int, ...]:
        return (*self.prefix, next(self._counter))

    def run_at(self, place: tuple[int, ...], callbacks: Callable[[], None]) -> None:
        outer, self.prefix = self.prefix, place
        try:
            callbacks()
        finally:
            self.prefix = outer


places = _Place()
