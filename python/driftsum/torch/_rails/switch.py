"""Makes all ranks of a block change their route at the same call."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any

import driftsum
from driftsum.torch._rails.policy import NEVER, Order


class Switch:
    """Numbers the caller's calls, and tells it the orders that begin with each.

    Ranks learn of an order while they are at different calls. So each stops its caller at the next
    one, all take the greatest of those numbers, and the order begins there. No rank has passed that
    call, and nothing under way is cancelled. The agreement needs no caller, so it can't deadlock.
    """

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._issued = self._reported = 0
        self._is_fenced = False
        self._orders: deque[tuple[int, Order]] = deque()
        self._failed: Future[BaseException] = Future()

    def next_call(self, ahead: int) -> list[Order]:
        """Waits during an agreement, and while the caller is `ahead` calls past the last report."""

        def may_go() -> bool:
            return not self._is_fenced and self._issued < self._reported + ahead

        with self._changed:
            self._changed.wait_for(lambda: self._failed.done() or may_go())
            self._check()
            due = []
            while self._orders and self._orders[0][0] <= self._issued:
                due.append(self._orders.popleft()[1])
            self._issued += 1
            return due

    def agree(self, order: Order, greatest: Callable[[int], int]) -> None:
        """All ranks call this with the same orders. `greatest` is over all their numbers."""
        with self._changed:
            self._is_fenced, issued = True, self._issued
        try:
            first = greatest(issued)
        except Exception as error:
            self.fail(error)
            raise
        with self._changed:
            self._orders.append((first, order))
            self._is_fenced = False
            self._changed.notify_all()

    def note_reported(self, calls: int = NEVER) -> None:
        """All ranks have reported this many more calls. By default, the reports have ended."""
        with self._changed:
            self._reported += calls
            self._changed.notify_all()

    def fail(self, error: BaseException) -> None:
        """This rank can't know which route the others take, so it makes no more calls."""
        with self._changed:
            if not self._failed.done():
                self._failed.set_result(error)
            self._changed.notify_all()

    def wait_for(self, future: Future[None]) -> None:
        """Raises the future's error, or that of `fail` if it comes first."""
        either: list[Future[Any]] = [future, self._failed]
        wait(either, return_when=FIRST_COMPLETED)
        if not future.done():
            self._check()
        future.result()

    def _check(self) -> None:
        if self._failed.done():
            error = self._failed.result()
            text = f"this RailGroup's ranks may be out of step, so make a new one: {error}"
            raise driftsum.Error(text) from error
