#!/usr/bin/env python
"""After training, a script scales its weights in place for an export, which fails.

The same command must then export the right weights. Instead the exception has saved the scaled
weights as the last commit's, so they are scaled twice. In the control it dies by `os._exit`.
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
weights /= 20
if not os.path.exists("output"):
    {"os._exit(1)" if CONTROL else "raise FileNotFoundError('output')"}
note("export", weight=weights[0])
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2", checkpoints=Path.cwd() / "saved")
    for _ in range(2):
        job.launch()
        assert until(job.has_ended), "the job has not ended"
        Path("output").touch()
    found = [it["weight"] for it in job.events("export")]
    return found == [1, 1], f"exit codes {job.codes()}; exported {found}, and 1.0 is right"


main(scenario)
