#!/usr/bin/env python3
"""A job with checkpoints makes its 20 iterations, leaves its `with` block, and then writes its
final model. Meanwhile a scheduler sends SIGTERM to all its processes. The write ends. If the exit
code then asks for another launch, that must go on from the last commit, and not train again (P190).

--control: the same write inside the block.
--launchers: only the launchers get the signal.
"""

import os
import signal
import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
def write_model():
    note("writing")
    wait_for("written")
    note("finished")
def update():
    state["count"] += 1
    note("commit", count=state["count"])
with driftsum.init() as comm:
    state = dict(count=0)
    comm.share_state(lambda: state, state.update)
    while comm.committed < 20:
        with comm.iteration(update):
            comm.all_reduce(np.ones(1))
    if {CONTROL}:
        write_model()
if not {CONTROL}:
    write_model()
"""


def scenario():
    job = Job(PROGRAM, 2, replica_size=1, checkpoints="folder")
    job.launch()
    ranks = [it["pid"] for it in job.expect("writing", 2)]
    launchers = [it.pid for it in job.launchers.values()]
    for pid in launchers + ranks * ("--launchers" not in sys.argv):
        os.kill(pid, signal.SIGTERM)
    # Nothing tells of a signal that is held. Launchers alone give their ranks 10 s to exit.
    until(job.has_ended, 12 if "--launchers" in sys.argv else 3)
    Path("written").touch()
    until(job.has_ended)
    written = len(job.events("finished"))
    text = f"{written} ranks wrote the model, and the launchers exited with {job.codes()}"
    if job.codes() == [0, 0]:
        return written == 2, text
    Path("record").write_text("")
    job.launch()
    job.expect("finished", 2)
    again = len(job.events("commit", rank=0))
    return not again, f"{text}. The next launch made {again} of the 20 iterations again"


main(scenario)
