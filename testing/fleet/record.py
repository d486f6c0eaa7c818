"""What one machine has seen of a job. Times are Unix times."""

from __future__ import annotations

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path


@dataclass
class Step:
    # When the last rank called, had its results, and had committed them.
    called: float = 0
    answered: float = 0
    returned: float = 0
    answers: int = 0
    aborts: int = 0
    wrong: int = 0
    # Each different answer: its group, how many ranks it lacked, and its digest.
    versions: list[tuple[int, int, int]] = field(default_factory=list)
    # For each agent: processor seconds since the last step, megabytes of heap, and descriptors.
    agents: list[tuple[float, float, int]] = field(default_factory=list)
    # The kind of each fault, and when it struck.
    faults: list[tuple[str, float]] = field(default_factory=list)


@dataclass
class Record:
    world_size: int
    # When the last rank's process started, and when it had joined the job.
    started: float = 0
    ready: float = 0
    readies: int = 0
    # The ranks that were not struck, and yet did not exit with 0.
    failed: int = 0
    steps: list[Step] = field(default_factory=list)

    def step(self, number: int) -> Step:
        self.steps += [Step() for _ in range(len(self.steps), number + 1)]
        return self.steps[number]

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> Record:
        fields = json.loads(path.read_text())
        return Record(**fields | {"steps": [Step(**step) for step in fields["steps"]]})
