#!/usr/bin/env python3
"""A host has three stages of a pipeline. The last runs under `ulimit -v`, with room for over three
times its own sums. The agent puts their results in a segment that it has made for the first two
stages. The last can't map that too, and takes it for a lost agent, which the block absorbs. The job
must commit or raise, and not retry for ever (P6, P72).

--control: the last stage has room for all segments.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
def sum_all(group, arrays):
    for handle in [group.all_reduce_async(it) for it in arrays]:
        handle.wait()
with driftsum.init(replica_size=3) as comm:
    comm.share_state(lambda: 0, lambda loaded: None)
    early, late = (comm.group(it) if RANK in it else None for it in ([0, 1], [1, 2]))
    gradient = np.zeros(16 << 20, np.float32)
    comm.barrier()
    if RANK == 2:
        leave_room({4096 if CONTROL else 230})
    while comm.committed < 3:
        try:
            with comm.iteration(lambda: None) as it:
                if early:
                    sum_all(early, [gradient.copy(), gradient.copy()])
                comm.barrier()
                if late:
                    sum_all(late, np.split(gradient, 2))
        except driftsum.Error as error:
            note("error", kind=type(error).__name__)
            raise
        note("commit" if it.committed else "abort", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 1, "--restart -n 3", timeout=8)
    job.launch()
    assert until(lambda: job.count() or job.events("abort") or job.events("error"))
    if until(lambda: job.count() == 3 or job.events("error"), 24):
        return True, f"{job.count()} commits, and the errors {job.events('error')}"
    aborts = len(job.events("abort", rank=2))
    return False, f"no commit and no error in three times `timeout`, after {aborts} attempts"


main(scenario)
