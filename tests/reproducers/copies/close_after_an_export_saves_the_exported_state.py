#!/usr/bin/env python
"""After training, a script scales its weights in place. SIGTERM comes before its `close()`.

The launcher exits with 143, so the job is run again. It must export the right weights. Instead
`close()` has saved the scaled ones as the last commit's. The control scales a copy.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(4)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 20:
        with comm.iteration(lambda: np.add(weights, 1, out=weights)):
            comm.barrier()
    note("export", weight=np.divide(weights, 20, out={"None" if CONTROL else "weights"})[0])
    wait_for("go on")
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart", patience=1, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("export", 2)
    job.launchers[0].terminate()
    assert until(lambda: "is busy between" in Path("host0.txt").read_text())
    Path("go on").touch()
    assert until(job.has_ended), "the job has not ended"
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    found = [it["weight"] for it in job.events("export")]
    return set(found) == {1}, f"exit codes {job.codes()}; exported {found}, and 1.0 is right"


main(scenario)
