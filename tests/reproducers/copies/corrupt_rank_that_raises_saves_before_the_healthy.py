#!/usr/bin/env python
"""One of three replicas finds its weights corrupt, and raises. Nothing restarts it.

The others save as they wait, and time out. The same command must go on from their state. Instead
the failing rank has written the file first. In the control it dies by `os._exit`.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while comm.committed < 20:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)):
        if RANK == 1 and weights[0] == 10 and not os.path.exists("flipped"):
            open("flipped", "w").close()
            weights += 1024
            {"os._exit(1)" if CONTROL else "raise RuntimeError('uncorrectable memory error')"}
        comm.barrier()
note("end", weight=weights[0])
"""


def scenario():
    options = "-n 3 --restart --max-restarts 0"
    job = Job(PROGRAM, 1, options, patience=2, timeout=8, checkpoints=Path.cwd() / "saved")
    for _ in range(2):
        job.launch()
        assert until(job.has_ended), "the job has not ended"
    found = [it["weight"] for it in job.events("end")]
    return found == [20] * 3, f"exit codes {job.codes()}; final weights {found}, and 20 is right"


main(scenario)
