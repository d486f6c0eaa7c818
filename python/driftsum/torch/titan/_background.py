"""Tells all replicas when a checkpoint that one was writing in the background is lost."""

from concurrent.futures import Future
from typing import Any


class Background:
    """The ranks compare their figures as each step begins."""

    def __init__(self, publishes: bool) -> None:
        """Only a replica's first rank `publishes` a checkpoint, once all have written."""
        self._publishes = publishes
        self.begun = self._whole = 0
        """The step of the last such save."""
        self.own: tuple[int, Future[Any] | None] = 0, None
        self.is_lost = False

    def votes(self) -> dict[str, int]:
        step, future = self.own
        is_writing = bool(future and not future.done())
        if self._publishes and not (is_writing or (future and future.exception())):
            self._whole = max(self._whole, step)
        return {"begun save": self.begun, "whole save": self._whole, "writes": is_writing}

    def hear(self, bounds: dict[str, tuple[int, int]]) -> None:
        self.begun, self._whole = bounds["begun save"][1], bounds["whole save"][1]
        self.is_lost = self._whole < self.begun and not bounds["writes"][1]
