#!/usr/bin/env python
"""A scheduler signals all processes in an evaluation that outlasts `patience`.

The program's handler exits. The same command must go on from the last commit. The control has no
handler.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
if not {CONTROL}:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
weights, comm = np.zeros(4), driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)):
        comm.barrier()
    note("commit", count=int(weights[0]))
    if weights[0] == 20:
        wait_for("evaluated")
"""


def scenario():
    job = Job(PROGRAM, 2, patience=2, checkpoints=Path.cwd() / "saved")
    job.launch()
    ranks = [it["pid"] for it in job.expect("commit", 2, count=20)]

    def meanwhile():
        for pid in ranks:
            os.kill(pid, signal.SIGTERM)
        until(job.has_ended, 15)
        Path("evaluated").touch()

    kept, text = job.preempt_and_resume(meanwhile)
    return kept >= 20, text


main(scenario)
