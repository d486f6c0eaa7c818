#!/usr/bin/env python
"""A program checks its network in a short first job, which a restarted rank skips. Then it trains.

A rank is killed in the training. Its replacement must be let in. The control has no first job.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
if not RESTARTS and not {CONTROL}:
    with driftsum.init() as comm:
        comm.barrier()
weights = np.zeros(4)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 10:
        if (RANK, comm.committed, RESTARTS) == (1, 4, 0):
            note("killed")
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(lambda: np.add(weights, 1, out=weights)):
            comm.barrier()
note("trained", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 2, "--restart --max-restarts 2")
    job.launch()
    job.expect("killed")
    until(lambda: job.codes()[1] is not None)
    count = len(job.events("trained", rank=1, count=10))
    return count == 1, f"rank 1 ended its training {count} times; launchers: {job.codes()}"


main(scenario)
