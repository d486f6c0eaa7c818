#!/usr/bin/env python
"""Two hosts of two ranks, and two spares. One rank of each host fails for good, in turn.

A spare takes the first host to give up. The other host keeps its place for its last copy, even once
that is in a whole checkpoint. No heal can begin while its failed rank is missing, so the job stands
beside a free spare. In the control, there are commits between the two failures.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(4)
is_bad = RANK % 2 and os.environ["HOME"][-1] in "01"
if is_bad and RESTARTS:
    if RANK == 1:
        wait_for("has_left")
    os._exit(1)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 40:
        if is_bad and comm.committed == (30 if {CONTROL} and RANK == 1 else 20):
            os._exit(1)
        with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    options = "-n 2 --restart --max-restarts 1 --spares 2 --host-timeout 5"
    job = Job(PROGRAM, 4, options, checkpoints=Path.cwd() / "saved", patience=2)
    job.launch()
    job.expect("commit", count=20)
    job.launchers[1].wait(60)
    Path("has_left").touch()
    until(lambda: job.has_ended() or job.count() == 40, 25)
    saved = [it.name for it in Path("saved").glob("iteration-*")]
    text = f"{job.count()} commits of 40, launchers' codes {job.codes()}, checkpoints {saved}"
    return job.count() == 40, text


main(scenario)
