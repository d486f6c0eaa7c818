#!/usr/bin/env python3
"""A program has `faulthandler` print its stacks on SIGUSR1, which nobody sends. It makes its 20
iterations, closes, and writes its final model. Meanwhile the launchers get SIGTERM. The write ends.
If the exit code then asks for another launch, that must not train again (P190).

--control: there is no such handler.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import faulthandler
if not {CONTROL}:
    faulthandler.register(signal.SIGUSR1)
def update():
    state["count"] += 1
    note("commit", count=state["count"])
with driftsum.init() as comm:
    state = dict(count=0)
    comm.share_state(lambda: state, state.update)
    while comm.committed < 20:
        with comm.iteration(update):
            comm.all_reduce(np.ones(1))
note("writing")
wait_for("written")
note("finished")
"""


def scenario():
    job = Job(PROGRAM, 2, replica_size=1, checkpoints="folder")
    job.launch()
    job.expect("writing", 2)
    for launcher in job.launchers.values():
        launcher.terminate()
    # Nothing tells of a signal that is held.
    until(job.has_ended, 2)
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
