#!/usr/bin/env python
"""One rank runs under `ulimit -v`, with room for six times its gradient. Its agent has no limit.

The agent puts the result in a segment of eight times that size, which the rank can't map. The rank
takes that for a lost agent, which the block absorbs. So the job retries for ever, with no error.
In the control the rank has room for that segment.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
gradient = np.zeros(16 << 20, np.float32)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: 0, lambda loaded: None)
    if RANK == 1:
        leave_room({4096 if CONTROL else 384})
    while comm.committed < 3:
        try:
            with comm.iteration(lambda: None) as it:
                comm.all_reduce(gradient)
        except driftsum.Error as error:
            note("error", kind=type(error).__name__)
            raise
        note("commit" if it.committed else "abort", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 2, timeout=8)
    job.launch()
    assert until(lambda: job.count() or job.events("abort") or job.events("error"))
    if until(lambda: job.count() == 3 or job.events("error"), 24):
        return True, f"{job.count()} commits, and the errors {job.events('error')}"
    aborts = len(job.events("abort", rank=1))
    return False, f"no commit and no error in three times `timeout`, after {aborts} attempts"


main(scenario)
