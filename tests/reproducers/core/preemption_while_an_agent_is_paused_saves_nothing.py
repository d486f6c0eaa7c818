#!/usr/bin/env python
"""SIGTERM comes to all launchers while one host's agent is paused for 8 s, less than `patience`.

After 5 s that launcher ends its rank, which has a shard's only copy. The control's pause is 1 s.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from _job import CONTROL, Job, main

PROGRAM = """
weights = np.zeros(4)
with driftsum.init(replica_size=2) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while True:
        if comm.committed == 20:
            wait_for("paused")
        with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 2, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("commit", 2, count=20)
    os.kill(agent := job.agent(1), signal.SIGSTOP)
    Path("paused").touch()

    def wake():
        time.sleep(1 if CONTROL else 8)
        with contextlib.suppress(ProcessLookupError):
            os.kill(agent, signal.SIGCONT)

    kept, text = job.preempt_and_resume(wake)
    return kept >= 20, text


main(scenario)
