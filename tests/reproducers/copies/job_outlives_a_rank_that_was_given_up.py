#!/usr/bin/env python
"""In a job on one host with no spare, a rank uses up --max-restarts. Nothing can bring it back.

A wait for ranks that have left for good must raise, and the launcher must exit with an error. The
control has a folder for checkpoints.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
weights = np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
try:
    while True:
        with comm.iteration(lambda: np.add(weights, 1, out=weights)):
            assert RANK == 0 or weights[0] < 10, "a bad row"
            comm.barrier()
except driftsum.Error:
    note("own save", count=int(weights[0]))
    raise
"""


def scenario():
    folder = {"checkpoints": Path.cwd() / "saved"} if CONTROL else {}
    job = Job(PROGRAM, 1, "-n 2 --restart --max-restarts 1", patience=1, timeout=3, **folder)
    job.launch()
    has_ended, saves = until(job.has_ended, 35), len(job.events("own save"))
    return has_ended, f"the launcher's exit code is {job.codes()}; the script saved {saves} times"


main(scenario)
