#!/usr/bin/env python
"""A script swaps other weights in for an evaluation, whose sum waits for a paused host.

SIGTERM comes meanwhile. The same command must not go on from the swapped weights. The control
evaluates a copy.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights, comm = np.zeros(4), driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)):
        comm.barrier()
    note("commit", count=comm.committed, weight=weights[0])
    if comm.committed == 20:
        kept, evaluated = weights.copy(), {"weights.copy()" if CONTROL else "weights"}
        evaluated[:] = -100
        note("evaluates")
        wait_for("go on")
        try:
            comm.barrier()
        except driftsum.Error:
            pass
        weights[:] = kept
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
    kept, weight = job.resume(), job.events("commit")[0]["weight"] - 1
    return weight == kept, f"the job resumed after {kept} steps of 1, with the weight {weight}"


main(scenario)
