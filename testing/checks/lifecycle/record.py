"""A record: one file of JSON lines for each rank's process, and one for the faults."""

from __future__ import annotations

import hashlib
import json
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def fold(*values: object) -> int:
    """The next state, from the last one and what was summed."""
    return int.from_bytes(hashlib.blake2b(repr(values).encode(), digest_size=6).digest(), "big")


class Writer:
    def __init__(self, path: Path):
        self._file = path.open("ab", 0)

    def __call__(self, event: str, **fields: object) -> float:
        now = time.time()
        line = json.dumps({"event": event, "at": now, **fields}, separators=(",", ":"))
        self._file.write(line.encode() + b"\n")
        return now


class Reader:
    """Follows a record while it grows. Each event gets the name of its file as `process`."""

    def __init__(self, folder: Path):
        self._folder = folder
        self._offsets: dict[Path, int] = {}

    def news(self) -> list[Event]:
        events = []
        for path in self._folder.glob("*.jsonl"):
            offset = self._offsets.get(path, 0)
            if path.stat().st_size > offset:
                with path.open("rb") as file:
                    file.seek(offset)
                    lines = file.read().split(b"\n")[:-1]  # The last is empty, or unfinished.
                self._offsets[path] = offset + sum(len(line) + 1 for line in lines)
                events += [json.loads(line) | {"process": path.stem} for line in lines]
        return sorted(events, key=lambda event: event["at"])
