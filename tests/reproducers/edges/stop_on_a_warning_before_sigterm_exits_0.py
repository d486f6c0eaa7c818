#!/usr/bin/env python3
"""A scheduler warns with SIGUSR1, and sends SIGTERM before the iteration has ended. The script
stops at its next commit because of the warning. The launchers exit with 0, as if the training were
over, so nobody requeues it. --control: there is no warning.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
weights, stops, warnings = np.zeros(4), np.zeros(1), []
def load(state):
    weights[:] = state
def update():
    weights[:] += 1
signal.signal(signal.SIGUSR1, lambda *_: warnings.append(note("warned")))
with driftsum.init(replica_size=1) as comm:
    comm.share_state(weights.copy, load)
    while comm.committed < 1000 and not stops[0]:
        with comm.iteration(update) as it:
            if it.number == 5:
                note("busy")
                wait_for("go-on")
            time.sleep(0.1)
            stops[0] = len(warnings)
            comm.all_reduce(stops)
        note("commit", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 2, checkpoints=os.path.abspath("saves"))
    job.launch()
    job.expect("busy", 2)
    if not CONTROL:
        for launcher in job.launchers.values():
            launcher.send_signal(signal.SIGUSR1)
        job.expect("warned", 2)
    for launcher in job.launchers.values():
        launcher.terminate()
    Path("go-on").touch()
    assert until(job.has_ended), "the job has not ended"
    text = f"launchers exited with {job.codes()} after {job.count()} of 1000 commits"
    return job.codes() == [143, 143], text


main(scenario)
