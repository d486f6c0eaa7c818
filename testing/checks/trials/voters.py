"""Loops whose votes time out or are interrupted, and that clear what `update` reads.

    python -m testing.checks.trials.voters FOLDER SEED

Now and then a rank votes later than the others' `timeout`, and the faults of faults.py come on top.
Each rank keeps its sum in another kind of place, which it clears as soon as it has left the block.
"""

from __future__ import annotations

import random
import signal
import sys
import time
from collections.abc import Callable
from types import SimpleNamespace

import numpy as np

import driftsum
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

RANKS, TIMEOUT, LATE_SECONDS = 12, 1.0, 1.3


def draw(seed: int) -> dict:
    ranks = [*range(seed % 2, RANKS), *range(seed % 2)]
    return {
        "layout": [sorted(ranks[at : at + 2]) for at in range(0, RANKS, 2)],
        "rails": 2,
        "max_missing": 0 if seed % 3 == 2 else 4,
        "transactional": True,
    }


def rank_main(job: dict, note: Callable) -> None:
    stepper = Stepper(note, 1000, replica_size=2, timeout=TIMEOUT)
    comm, state, rng = stepper.comm, stepper.state, random.Random()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    array, variable = np.zeros(RANKS, np.uint64), None
    holder, table, row = SimpleNamespace(tickets=None), {}, []

    def apply(tickets: list[int], fields: dict) -> None:
        state[0] = (int(state[0]) * 3 + sum(tickets)) % 2**64
        note("result", tickets=tickets, **fields)

    updates = [
        lambda: apply(array.tolist(), fields),
        lambda: apply(variable, fields),
        lambda: apply(holder.tickets, fields),
        lambda: apply(table["tickets"], fields),
        lambda: apply(list(row), fields),
    ]
    tried = None
    while comm.committed >= 0:
        is_leaving = False
        try:
            with comm.iteration(updates[comm.rank % len(updates)]) as it:
                ticket, summed, handle = stepper.start(comm, it.number, state=int(state[0]))
                stepper.persist_wait(handle)
                variable = stepper.tickets_in(summed)
                array[:] = row[:] = holder.tickets = table["tickets"] = variable
                fields = {"key": it.number, "ticket": ticket, "members": list(it.members)}
                fields["whole"], is_leaving = not it.missing, True
                # A timeout or an interrupt aborts the attempt, and five aborts would end the job.
                is_disturbed, tried = it.number % 10 == 5 and it.number != tried, it.number
                if is_disturbed and it.number // 10 % RANKS == comm.rank:
                    time.sleep(LATE_SECONDS)
                elif is_disturbed and rng.random() < 0.3:
                    signal.setitimer(signal.ITIMER_REAL, rng.uniform(0.01, 0.3))
        except (*callers.WAITS, driftsum.AgentLost, KeyboardInterrupt) as error:
            note(
                "error", name=f"{type(error).__name__} on {'leaving' if is_leaving else 'entering'}"
            )
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
        array[:], variable, holder.tickets, fields = 0, None, None, {}
        table.clear()
        row.clear()
        time.sleep(0.01)


violations, FORGERIES = callers.violations, callers.FORGERIES

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.voters"))
