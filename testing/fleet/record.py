"""What one machine has seen of a job. Times are Unix times."""

from __future__ import annotations

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

SAMPLE_S = 0.2


class Call(NamedTuple):
    """When a rank called, had its results, and had committed them."""

    host: int
    group: int
    called: float
    answered: float
    returned: float


class Sample(NamedTuple):
    """A machine's totals so far: seconds of processor time, and bytes on its rails."""

    at: float
    agents: float
    ranks: float
    busy: float
    stolen: float
    sent: float
    received: float


@dataclass
class Step:
    calls: list[Call] = field(default_factory=list)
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
    index: int
    cores: int
    step_bytes: int
    # When the last rank's process started, and when it had joined the job.
    started: float = 0
    ready: float = 0
    readies: int = 0
    # The ranks that were not struck, and yet did not exit with 0.
    failed: int = 0
    steps: list[Step] = field(default_factory=list)
    # The most memory that the job took from the machine.
    most_bytes: int = 0
    samples: list[Sample] = field(default_factory=list)
    # With rails: from when on they could carry how many bytes a second, all together.
    rates: list[tuple[float, float]] = field(default_factory=list)
    # Bytes a second over bare TCP, in the slower direction. 0 if that was not measured.
    bare: float = 0
    # On the first machine: the seconds of each round through a bare tree of messages.
    bare_tree_s: list[float] = field(default_factory=list)
    # With rails: the agent's own record of its steps, as `driftsum timeline` prints it.
    timeline: dict[str, Any] = field(default_factory=dict)

    def step(self, number: int) -> Step:
        self.steps += [Step() for _ in range(len(self.steps), number + 1)]
        return self.steps[number]

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self), separators=(",", ":")))

    @staticmethod
    def load(path: Path) -> Record:
        fields = json.loads(path.read_text())
        steps = [
            Step(**step | {"calls": [Call(*it) for it in step["calls"]]})
            for step in fields["steps"]
        ]
        samples = [Sample(*it) for it in fields["samples"]]
        return Record(**fields | {"steps": steps, "samples": samples})
