#!/usr/bin/env python
"""In a job on two hosts with no spare and no folder, a rank uses up --max-restarts.

The other host holds its machine until somebody acts. The control has a folder for checkpoints.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
weights = np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)):
        assert RANK == 0 or weights[0] < 10, "a bad row"
        comm.barrier()
"""


def scenario():
    folder = {"checkpoints": Path.cwd() / "saved"} if CONTROL else {}
    job = Job(PROGRAM, 2, "--restart --max-restarts 1", patience=1, timeout=3, **folder)
    job.launch()
    assert until(lambda: job.codes()[1] is not None), "the rank was not given up"
    return until(job.has_ended, 60 if CONTROL else 25), f"the launchers' codes are {job.codes()}"


main(scenario)
