#!/usr/bin/env python
"""The state holds the order of the batches in an `array.array`. One rank is killed.

`save` may return it, but `load` gets `bytes`, whose items are other numbers. So the replacement
reads other batches, and both ranks end with a wrong weight. The control has no kill.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import array
state = dict(weights=np.zeros(4), order=array.array("i", range(1000, 1010)))
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: state, state.update)
    while comm.committed < 10:
        if (RANK, comm.committed, RESTARTS) == (1, 4, 0) and not {CONTROL}:
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(lambda: np.add(state["weights"], step, out=state["weights"])) as it:
            comm.all_reduce(step := np.full(4, float(state["order"][it.number])), op="avg")
    note("trained", weight=state["weights"][0])
"""


def scenario():
    job = Job(PROGRAM, 2, "--restart --max-restarts 2", timeout=20)
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    weights, due = [it["weight"] for it in job.events("trained")], sum(range(1000, 1010))
    text = f"launchers exited with {job.codes()}, with the weights {weights}, where {due} is due"
    return all(it == due for it in weights), text


main(scenario)
