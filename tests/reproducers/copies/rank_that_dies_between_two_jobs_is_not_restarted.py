#!/usr/bin/env python
"""A program runs two jobs in turn as the manual says: a name each, and what is done is skipped.

A rank is killed between them. Its launcher must start it again for the second. The control has
no kill.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
for name in ("first", "second"):
    if os.path.exists(name + ".done"):
        continue
    if (RANK, name, RESTARTS) == (1, "second", 0) and not {CONTROL}:
        os.kill(os.getpid(), signal.SIGKILL)
    weights = np.zeros(4)
    with driftsum.init(job=name, replica_size=1) as comm:
        comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
        while comm.committed < 10:
            with comm.iteration(lambda: np.add(weights, 1, out=weights)):
                comm.barrier()
    note("trained", name=name)
    open(name + ".done", "w").close()
"""


def scenario():
    job = Job(PROGRAM, 2, "--restart", timeout=15)
    job.launch()
    job.expect("trained", 2, name="first")
    until(lambda: job.codes()[1] is not None)
    count = len(job.events("trained", name="second", rank=1))
    return count == 1, f"rank 1 ended the second job {count} times; launchers: {job.codes()}"


main(scenario)
