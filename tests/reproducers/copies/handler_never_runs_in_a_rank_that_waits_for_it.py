#!/usr/bin/env python
"""Between iterations a program waits for new data, or for the flag of its SIGTERM handler.

A scheduler signals all processes. The handler must run, so that the rank saves. Instead the
launcher waits for the rank, and the rank for its handler, until the scheduler kills both. The
control installs the handler after the first iteration. --launchers signals only those.
"""

import os
import signal
import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
notices, weights = [], np.zeros(4)
handle = lambda: signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
{"" if CONTROL else "handle()"}
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while not notices:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        comm.barrier()
    {"handle()" if CONTROL else ""}
    note("commit", count=int(weights[0]))
    while weights[0] >= 20 and not notices:
        time.sleep(0.05)
comm.save_now()
comm.close()
"""


def scenario():
    job = Job(PROGRAM, 2, patience=2, checkpoints=Path.cwd() / "saved")
    job.launch()
    ranks = [it["pid"] for it in job.expect("commit", 2, count=20)]
    agents = [job.agent(it) for it in job.hosts]
    for pid in [it.pid for it in job.launchers.values()] + ranks * ("--launchers" not in sys.argv):
        os.kill(pid, signal.SIGTERM)
    if not until(job.has_ended, 20):
        for pid in [it.pid for it in job.launchers.values() if it.poll() is None] + agents:
            os.kill(pid, signal.SIGKILL)
        until(job.has_ended)
    codes, kept = job.codes(), job.resume()
    return kept == 20, f"launchers exited with {codes} at 20 commits, and {kept} were kept"


main(scenario)
