#!/usr/bin/env python
"""Two hosts of two ranks, and two spares. One rank of each host keeps failing, for a common cause.

Both launchers use up `--max-restarts` together. Each counts on the other's healthy rank, and kills
its own. So no copy is left. In the control, the second host's rank fails only after the first host
has been replaced.
"""

import itertools
import os
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(4)
is_bad = RANK % 2 and os.environ["HOME"][-1] in "01" and not os.path.exists("resumed")
if is_bad and RESTARTS:
    if not {CONTROL}:
        open("meeting", "r" if RANK == 1 else "w")
    os._exit(1)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 40:
        if is_bad and comm.committed == (30 if {CONTROL} and RANK == 3 else 20):
            os._exit(1)
        with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    options = "-n 2 --restart --max-restarts 1 --spares 2"
    job = Job(PROGRAM, 4, options, checkpoints=Path.cwd() / "saved")
    os.mkfifo("meeting")
    job.launch()
    job.expect("commit", count=20)
    until(lambda: job.has_ended() or job.count() == 40, 40)
    counts = [it["count"] for it in job.events("commit", rank=0)]
    back = [(old, new - 1) for old, new in itertools.pairwise(counts) if new <= old]
    return job.count() == 40 and not back, f"{job.count()} commits of 40, and went back: {back}"


main(scenario)
