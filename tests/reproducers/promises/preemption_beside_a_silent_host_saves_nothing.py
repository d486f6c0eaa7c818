#!/usr/bin/env python3
"""One host of three falls silent, and the scheduler then ends the job by SIGTERM. Two live hosts
hold the whole state, and DRIFTSUM_CHECKPOINTS is set, so the same command must go on from the last
commit.

The survivors wait in a barrier between iterations, or with --vote for a commit. In the control they
wait in the body's sum.
"""

import signal
import sys
import time

from _job import CONTROL, Job, main, until

PROGRAM = """
import driftsum, numpy as np
weights = np.zeros(1000)
def work(where):
    note(where, count=int(weights[0]))
    time.sleep(1 if weights[0] == 20 else 0.01)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 100_000:
        with comm.iteration(lambda: np.add(weights, gradient, out=weights)) as it:
            work("backward")
            comm.all_reduce(gradient := np.ones(1000), op="avg")
            work("clipping")
        if it.committed:
            work("logging")
            try:
                comm.barrier()
            except driftsum.Error:
                pass
"""


def scenario():
    job = Job(PROGRAM, hosts=3, checkpoints="saved")
    job.launch()
    where = "backward" if CONTROL else "clipping" if "--vote" in sys.argv else "logging"
    assert until(lambda: job.events(where, count=20, rank=2), 60), "the job did not start"
    time.sleep(0.2)
    job.signal_host(2, signal.SIGSTOP)
    time.sleep(12)
    job.launchers[0].terminate(), job.launchers[1].terminate()
    codes = job.exit_codes(60, hosts=[0, 1])  # The scheduler's grace.
    for host in job.hosts:
        job.signal_host(host, signal.SIGSTOP)
    for host in job.hosts:
        job.signal_host(host, signal.SIGKILL)
    time.sleep(1)
    since = time.monotonic()
    job.launch()
    after = until(lambda: job.events("backward", since), 40)
    count = after[0]["count"] if after else None
    return (
        count == 20,
        f"60 s after SIGTERM the live launchers' exit codes were {codes}; the job resumed with "
        f"{count} iterations, and 20 were due",
    )


main(scenario)
