"""Calls that nobody waits for, under faults that outlast `timeout`.

    python -m testing.checks.trials.forgetful FOLDER SEED

In each round a rank drops one call's handle, never asks about a second, and waits for a third.
Once that has its result, the arrays of the first two must have theirs. With an odd seed the
arrays are shared.
"""

from __future__ import annotations

import itertools
import secrets
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator

import numpy as np

from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, TIMEOUT, LENGTH = 5, 0.5, 200_003


def draw(seed: int) -> dict:
    layout = [[2 * host, 2 * host + 1] for host in range(HOSTS)]
    job = {"layout": layout, "rails": 2, "max_missing": 0, "transactional": False}
    return job | {"nobody_dies": True, "is_shared": seed % 2 == 1}


def rank_main(job: dict, note: Callable) -> None:
    it = Stepper(note, LENGTH, timeout=TIMEOUT)
    size, empty = it.comm.world_size, it.comm.empty if job["is_shared"] else np.empty

    def start(key: int):
        note("drew", key=key, ticket=(ticket := secrets.randbits(56) + 1))
        array = empty(size + LENGTH, np.uint64)
        array[:size], array[size:] = 0, it.pattern * ticket
        array[it.comm.rank] = ticket
        return (key, ticket, array), it.comm.all_reduce_async(array)

    for first in itertools.count(step=3):
        dropped = start(first)[0]
        unasked, _handle = start(first + 1)
        awaited, handle = start(first + 2)
        # At times nobody is in the library while `timeout` runs out.
        time.sleep(2 * TIMEOUT if first % 60 == 0 else 0.03)
        slept = time.time()
        report = it.persist_wait(handle)
        for key, ticket, array in (dropped, unasked, awaited):
            fields = {"members": list(report.members), "whole": not report.missing}
            note("result", key=key, ticket=ticket, tickets=it.tickets_in(array), **fields)
        note("round", waited=time.time() - slept)


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job, events, counts)
    counts["overdue"] = sum(it["waited"] > TIMEOUT for it in events if it["event"] == "round")


FORGERIES = callers.FORGERIES

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.forgetful"))
