#!/usr/bin/env python
"""Ranks with a state of 128 MiB have 100 MiB to spare, and the job is pre-empted.

It is paused, so they could write from the program's own arrays. But a save always takes a copy
first, so nothing is saved. In the control they have 1 GiB to spare.
"""

from pathlib import Path

from _job import CONTROL, Job, main

PROGRAM = f"""
weights = np.zeros(16 << 20)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    while True:
        if comm.committed == 1:
            leave_room({1024 if CONTROL else 100})
        with comm.iteration(lambda: np.add(weights[:1], 1, out=weights[:1])) as it:
            time.sleep(0.02)
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 2, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("commit", count=20)
    kept, text = job.preempt_and_resume()
    return kept >= 20, text


main(scenario)
