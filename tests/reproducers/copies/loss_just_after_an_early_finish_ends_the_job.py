#!/usr/bin/env python
"""One of two replicas leaves for good, and the other is killed in its next body.

Under --restart-job the job must start again, and train to its end. In the control the kill comes
four commits later.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights, comm = np.zeros(4), driftsum.init(replica_size=1, max_missing=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while comm.committed < (20 if RANK or os.path.exists("killed") else 5):
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        if it.number == 5:
            wait_for("has left")
        if it.number == {9 if CONTROL else 5} and not os.path.exists("killed"):
            open("killed", "w").close()
            os.kill(os.getpid(), signal.SIGKILL)
        comm.barrier()
    note("commit", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart-job", checkpoints=Path.cwd() / "saved")
    job.launch()
    pid = job.expect("commit", rank=0, count=5)[0]["pid"]
    assert until(lambda: not Path(f"/proc/{pid}").exists())
    Path("has left").touch()
    assert until(job.has_ended), "the job has not ended"
    return job.count() == 20, f"exit codes {job.codes()} after {job.count()} of 20 commits"


main(scenario)
