#!/usr/bin/env python
"""One of a host's two ranks always fails as it starts, as on a bad GPU. A spare is free.

The spare must take the host's place. In the control both ranks of that host fail.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
is_bad = os.environ["HOME"].endswith("disk1") and (RANK == 3 or {CONTROL})
assert not is_bad, "bad GPU"
weights = np.zeros(4)
comm = driftsum.init(replica_size=2)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        time.sleep(0.05)
        comm.barrier()
    note("commit", count=int(weights[0]))
"""


def scenario():
    options = "-n 2 --restart --spares 1 --max-restarts 1"
    job = Job(PROGRAM, 3, options, patience=2, checkpoints=Path.cwd() / "saved")
    job.launch()
    until(lambda: job.count() >= 5, 40)
    return job.count() >= 5, f"{job.count()} commits; launchers: {job.codes()}"


main(scenario)
