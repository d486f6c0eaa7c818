#!/usr/bin/env python
"""A gradient is NaN once. The script's guard raises, and --restart-job starts the job again.

It must go on from its last periodic checkpoint, and finish. Instead the ranks save the state that
the guard has refused, and every later run fails on it. In the control the guard calls `os._exit`.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import glob
weights, gradient = np.zeros(4), np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while comm.committed < 150:
    with comm.iteration(lambda: np.add(weights, gradient, out=weights)) as it:
        time.sleep(0.05)
        if not np.isfinite(weights).all():
            note("guard", count=comm.committed)
            {"os._exit(1)" if CONTROL else "raise FloatingPointError('the loss is NaN')"}
        gradient[:] = 1
        if RANK == 0 and glob.glob("saved/*/shard-0-of-1") and not os.path.exists("glitch"):
            open("glitch", "w").close()
            gradient[:] = np.nan
        comm.all_reduce(gradient, op="avg")
note("end", weight=weights[0])
"""


def scenario():
    options = "-n 2 --restart-job --max-restarts 3"
    job = Job(PROGRAM, 1, options, checkpoints=Path.cwd() / "saved", checkpoint_every="3s")
    job.launch()
    assert until(job.has_ended) and job.events("guard"), "the job has not ended at its guard"
    ends = [it["weight"] for it in job.events("end")]
    guards = [it["count"] for it in job.events("guard")]
    return ends == [150] * 2, f"exit codes {job.codes()}; guards at {guards}; final weights {ends}"


main(scenario)
