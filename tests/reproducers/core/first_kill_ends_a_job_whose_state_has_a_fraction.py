#!/usr/bin/env python
"""The state holds a number, which is a `Fraction`. The job trains until one rank is killed.

Only then is `save` first called. Each healthy rank in turn becomes the donor, and ends with
`InvalidArgument`. It would be right to carry the number, or to refuse it before any commit is at
stake. In the control it is a float.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
from fractions import Fraction
state = dict(weights=np.zeros(4), rate=0.5 if {CONTROL} else Fraction(1, 2))
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: state, state.update)
    while comm.committed < 25:
        if (RANK, comm.committed, RESTARTS) == (2, 20, 0):
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(lambda: np.add(state["weights"], 1, out=state["weights"])) as it:
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 3, "--restart --max-restarts 2", timeout=20)
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    text = f"launchers exited with {job.codes()} after {job.count()} commits of 25"
    return job.count() in (0, 1, 25), text


main(scenario)
