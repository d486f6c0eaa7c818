#!/usr/bin/env python
"""After training, a script scales its weights in place and exports them. SIGTERM comes meanwhile.

The launcher exits with 143, so the job is run again. It must export the right weights. Instead the
exit has saved the scaled ones as the last commit's. The control scales a copy.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while comm.committed < 20:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)):
        comm.barrier()
scaled = np.divide(weights, 20, out={"None" if CONTROL else "weights"})
note("writing")
time.sleep(5)
note("export", weight=scaled[0])
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart", patience=1, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("writing", 2)
    job.launchers[0].terminate()
    assert until(job.has_ended), "the job has not ended"
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    found = [it["weight"] for it in job.events("export")]
    return set(found) == {1}, f"exit codes {job.codes()}; exported {found}, and 1.0 is right"


main(scenario)
