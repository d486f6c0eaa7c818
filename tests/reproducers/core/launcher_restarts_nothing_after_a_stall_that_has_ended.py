#!/usr/bin/env python
"""A plain job's ranks wait again after a timeout, as errors.md says. One agent is paused for longer
than `timeout`, and the job then goes on.

The other launchers have meanwhile "found no job", for good. So a rank that is killed later is never
restarted. In the control the pause is short.
"""

import os
import signal
import time

from _job import CONTROL, Job, main, until

PROGRAM = """
with driftsum.init() as comm:
    while True:
        handle = comm.all_reduce_async(np.ones(4))
        while True:
            try:
                note("commit", count=handle.wait().step, restarts=RESTARTS)
                break
            except driftsum.Error as error:
                assert error.handle
        time.sleep(0.05)
"""


def scenario():
    job = Job(PROGRAM, 3, "--restart --hang-timeout 10m", timeout=8, patience=2)
    job.launch()
    victim = job.expect("commit", count=5, rank=2)[0]["pid"]
    os.kill(agent := job.agent(0), signal.SIGSTOP)
    time.sleep(4 if CONTROL else 13)
    os.kill(agent, signal.SIGCONT)
    job.expect("commit", 3, count=job.count() + 40)
    os.kill(victim, signal.SIGKILL)
    if until(lambda: job.events("commit", rank=2, restarts=1), 12):
        return True, "the killed rank was restarted"
    return False, f"the killed rank was not restarted, and launchers' codes are {job.codes()}"


main(scenario)
