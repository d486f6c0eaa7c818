#!/usr/bin/env python
"""Guards K20's fix. A rank is killed in the last iteration, which the job then commits.

So the job has finished, and must not train again when that rank's replacement dies too (P123). In
the control nobody is killed.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights, comm = np.zeros(4), driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))

def die_once(name):
    if RANK and not os.path.exists(name) and not {CONTROL}:
        open(name, "w").close()
        os.kill(os.getpid(), signal.SIGKILL)

while comm.committed < 5:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        if it.number == 4:
            die_once("died in a body")
        comm.barrier()
    if it.committed:
        note("commit", count=comm.committed)
if RANK:
    wait_for("has left")
    die_once("died after its loop")
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart-job", checkpoints=Path.cwd() / "saved")
    job.launch()
    pid = job.expect("commit", rank=0, count=5)[0]["pid"]
    assert until(lambda: not Path(f"/proc/{pid}").exists())
    Path("has left").touch()
    has_ended, commits = until(job.has_ended), len(job.events("commit", rank=0))
    return has_ended and commits == 5, f"exit codes {job.codes()} after {commits} of 5 commits"


main(scenario)
