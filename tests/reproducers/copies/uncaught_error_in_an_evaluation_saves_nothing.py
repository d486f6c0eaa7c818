#!/usr/bin/env python
"""A script sums a validation loss between iterations, and that sum waits for a paused host.

SIGTERM comes meanwhile, and the script catches no error. The same command must go on from the last
commit. The control catches `Incomplete`.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import contextlib
weights, comm = np.zeros(4), driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)):
        comm.barrier()
    note("commit", count=comm.committed, weight=weights[0])
    if comm.committed == 20:
        note("evaluates")
        wait_for("go on")
        with contextlib.suppress({"driftsum.Incomplete" if CONTROL else ""}):
            comm.all_reduce(np.ones(1))
"""


def scenario():
    job = Job(PROGRAM, 2, patience=2, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("evaluates", 2)
    silent = [job.launchers[1].pid, job.agent(1), job.events("evaluates", rank=1)[0]["pid"]]
    for pid in silent:
        os.kill(pid, signal.SIGSTOP)
    Path("go on").touch()
    job.launchers[0].terminate()
    assert until(lambda: job.launchers[0].poll() is not None), "the host has not ended"
    for pid in silent:
        os.kill(pid, signal.SIGKILL)
    assert until(job.has_ended)
    job.settings["job"] = "requeued"
    kept = job.resume()
    return kept == 20, f"the job had 20 commits, and resumed after {kept}"


main(scenario)
