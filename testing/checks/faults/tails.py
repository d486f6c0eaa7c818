"""Follows the ranks' records after a repair, to tell when the job is whole again.

A rank still collects results that its agent delivered before a fault. They show nothing about the
present, so only the outcome of a call that was made after the repair counts.
"""

from __future__ import annotations

import json
from collections.abc import Iterator
from pathlib import Path


class Tail:
    """What one process has written down from the time `since`, which must have passed."""

    def __init__(self, path: Path, since: float, offset: int = 0):
        self.path, self.since, self.offset = path, since, offset
        self.calls: set[int | None] = set()
        """The salts or tickets of its calls. None stands for a step that has neither."""

    def news(self) -> Iterator[dict]:
        """Gives each event once."""
        with self.path.open("rb") as file:
            file.seek(self.offset)
            for line in file:
                if not line.endswith(b"\n"):
                    return
                self.offset += len(line)
                # The first offset may have been taken in the middle of a line.
                if line.startswith(b'{"event"') and (event := json.loads(line))["at"] > self.since:
                    yield event
