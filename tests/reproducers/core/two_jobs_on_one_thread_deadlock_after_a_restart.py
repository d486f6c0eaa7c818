#!/usr/bin/env python
"""One thread steps two jobs by turns, and a rank is killed between the first's and the second's.

The survivor waits for it in the second job, and its replacement for the survivor in the first.
The control has no kill.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
del os.environ["DRIFTSUM_PORT"]
jobs = [driftsum.init(replica_size=1, job=name) for name in "ab"]
note("joined", restarts=RESTARTS)
while jobs[1].committed < 10:
    for comm in jobs:
        if (RANK, comm, comm.committed, RESTARTS) == (1, jobs[1], 5, 0) and not {CONTROL}:
            os.kill(os.getpid(), signal.SIGKILL)
        it = None
        while not (it and it.committed):
            with comm.iteration(lambda: None) as it:
                comm.barrier()
note("trained", counts=[comm.committed for comm in jobs])
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart")
    job.launch()
    job.expect("joined", restarts=int(not CONTROL))
    until(lambda: len(job.events("trained")) == 2, seconds=20)
    counts = [it["counts"] for it in job.events("trained")]
    return counts == [[10, 10]] * 2, f"the ranks that have ended made {counts} commits"


main(scenario)
