#!/usr/bin/env python
"""A replacement is healed, and its donor is killed before their first commit together.

The replacement now has the only copy. It waits to enter for four times `patience`, and is then
pre-empted, but never saves. In the control the donor is killed one commit later.
"""

import time
from pathlib import Path

from _job import CONTROL, Job, main

LAST = 21 if CONTROL else 20
PROGRAM = f"""
weights, is_first_launch = np.zeros(4), not os.path.exists("resumed")
if RANK == 0 and RESTARTS:
    time.sleep(600)  # It is still importing when the notice comes.
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 100:
        if RANK == 1 and comm.committed == 20 and not RESTARTS and is_first_launch:
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
            comm.all_reduce(np.ones(4))
            if RANK == 0 and it.number == {LAST} and is_first_launch:
                os.kill(os.getpid(), signal.SIGKILL)
        note("commit" if it.committed else "abort", count=int(weights[0]), restarts=RESTARTS)
"""


def scenario():
    job = Job(PROGRAM, 2, checkpoints=Path.cwd() / "saved", patience=2)
    job.launch()
    job.expect("abort", rank=1, restarts=1, count=LAST)
    time.sleep(8)
    kept, text = job.preempt_and_resume()
    return kept == LAST, text


main(scenario)
