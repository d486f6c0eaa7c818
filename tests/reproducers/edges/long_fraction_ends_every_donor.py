#!/usr/bin/env python
"""The state holds an exact rate, a `Fraction` that decays at each commit. It passes the trial of
`save`. By the time that one rank is killed it has over 4,300 digits, so `str` raises `ValueError`,
which ends each donor in turn. In the control the rate does not decay.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
from fractions import Fraction
state = dict(rate=Fraction(1, 2))
def update():
    state["rate"] *= Fraction({1 if CONTROL else 0.999})
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: state, state.update)
    while comm.committed < 310:
        if (RANK, comm.committed, RESTARTS) == (2, 300, 0):
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(update) as it:
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 3, "--restart --max-restarts 2", timeout=20)
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    text = f"launchers exited with {job.codes()} after {job.count()} commits of 310"
    return job.count() == 310, text


main(scenario)
