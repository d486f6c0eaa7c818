#!/usr/bin/env python
"""One of a host's two ranks fails for good in the middle of training. A spare is free.

Its mate waits for it in a library that Driftsum can't see. Another host has a whole replica, so the
spare must take the place. In the control the mate does not wait.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
is_here = os.environ["HOME"].endswith("disk1")
assert not (is_here and RANK == 3 and RESTARTS), "bad GPU"
weights = np.zeros(4)
comm = driftsum.init(replica_size=2)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        time.sleep(0.05)
        if is_here and weights[0] == 10:
            assert RANK != 3, "bad GPU"
            {"pass" if CONTROL else "time.sleep(1800)"}
        comm.barrier()
    note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 3, "-n 2 --restart --spares 1 --max-restarts 1", patience=2)
    job.launch()
    until(lambda: job.count() >= 20, 40)
    return job.count() >= 20, f"{job.count()} commits; launchers: {job.codes()}"


main(scenario)
