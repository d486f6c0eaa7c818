"""A job whose ranks record each attempt and commit, so that a test can tell what was done twice.

As a program it is a rank, which trains until there is a file `stop`. A file `freeze RANK`
stops that rank in the middle of an attempt.
"""

import json
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np

import driftsum

PRIME = 2**31 - 1


def program(*options: str) -> str:
    """For `python -c`. `handles` sets a flag on SIGTERM, and `slow` saves for two seconds."""
    return f"import counting_job; counting_job.train({list(options)})"


def events(folder: Path, kind: str) -> list[dict[str, Any]]:
    path = folder / "events"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [event for event in map(json.loads, lines) if event["kind"] == kind]


def committed(folder: Path) -> int:
    return max((it["number"] + 1 for it in events(folder, "commit")), default=0)


def repeated(folder: Path, kind: str) -> list[tuple[int, int]]:
    """Each rank and iteration that has more than one such event."""
    counts = Counter((it["rank"], it["number"]) for it in events(folder, kind))
    return [key for key, count in counts.items() if count > 1]


def check_nothing_lost(folder: Path) -> None:
    """No iteration has committed twice, and each shard's state has followed from its last."""
    assert not repeated(folder, "commit")
    states: dict[tuple[int, int], int] = {}
    for it in sorted(events(folder, "commit"), key=lambda it: it["number"]):
        shard, number = it["shard"], it["number"]
        before = states[shard, number - 1] if number else shard
        after = (31 * before + (number + 1) * sum(rank + 1 for rank in it["members"])) % PRIME
        assert it["state"] == after == states.setdefault((shard, number), after), it


def train(options: list[str]) -> None:
    asked: list[bool] = []
    if "handles" in options:
        signal.signal(signal.SIGTERM, lambda *_: asked.append(True))
    comm = driftsum.init()
    state, sums = np.array([comm.shard]), np.zeros(2, np.int64)

    def record(kind: str, **fields: Any) -> None:
        with open("events", "a") as file:
            file.write(json.dumps({"kind": kind, "rank": comm.rank, **fields}) + "\n")

    def save() -> np.ndarray:
        time.sleep(2 * ("slow" in options))
        return state

    record("start", pid=os.getpid())
    comm.share_state(save, lambda saved: np.copyto(state, saved))
    while not asked:
        with comm.iteration(lambda: np.copyto(state, (31 * state + sums[0]) % PRIME)) as it:
            record("attempt", number=it.number)
            time.sleep(0.05)
            if os.path.exists(trigger := f"freeze {comm.rank}"):
                os.remove(trigger)
                comm.barrier()
                record("freeze")
                time.sleep(600)
            comm.barrier()
            sums[:] = (it.number + 1) * (comm.rank + 1), os.path.exists("stop")
            comm.all_reduce(sums)
            time.sleep(0.05)
        if it.committed:
            fields = {"shard": comm.shard, "members": list(it.members), "state": int(state[0])}
            record("commit", number=it.number, **fields)
            if sums[1]:
                break
    comm.close()


if __name__ == "__main__":
    train(sys.argv[1:])
