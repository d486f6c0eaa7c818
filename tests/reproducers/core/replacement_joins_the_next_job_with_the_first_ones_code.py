#!/usr/bin/env python
"""A program runs two jobs in turn, with rates 1 and 100. One rank is killed in the second.

Its replacement's first `init()` joins the second job, and trains there with the first one's rate.
The control has no kill.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
for rate in (1, 100):
    weights = np.zeros(4)
    with driftsum.init(replica_size=1) as comm:
        comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
        while comm.committed < 10:
            if (RANK, rate, comm.committed, RESTARTS) == (1, 100, 4, 0) and not {CONTROL}:
                os.kill(os.getpid(), signal.SIGKILL)
            with comm.iteration(lambda: np.add(weights, step, out=weights)):
                comm.all_reduce(step := np.full(4, float(rate)), op="avg")
        note("trained", rate=rate, weight=weights[0])
"""


def scenario():
    job = Job(PROGRAM, 2, "--restart --max-restarts 2", timeout=15)
    job.launch()
    job.expect("trained", 2, rate=1)
    until(lambda: job.has_ended() or len(job.events("trained")) >= 4)
    results = [(it["rank"], it["rate"], it["weight"]) for it in job.events("trained")]
    is_right = all(weight == 10 * rate for _, rate, weight in results)
    return is_right, f"10 times the rate is due, and (rank, rate, weight) are {results}"


main(scenario)
