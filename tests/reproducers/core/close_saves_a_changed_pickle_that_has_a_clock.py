#!/usr/bin/env python3
"""A program pickles its epoch, its batch and the seconds that it has trained. On SIGTERM it leaves
its epoch, moves its place to the next one, and closes. The next launch must skip no batch (P190).

--control: the program doesn't keep the seconds.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import pickle
notices = []
signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
comm = driftsum.init()
state = dict(epoch=0, batch=0, seconds=0.0)
comm.share_state(lambda: pickle.dumps(state), lambda it: state.update(pickle.loads(it)))
def update():
    note("commit", count=100_000 * state["epoch"] + state["batch"] + 1)
    state["batch"] += 1
while state["epoch"] < 2 and not notices:
    # It ends at a round number of batches.
    while state["batch"] < 100_000 and not (notices and state["batch"] % 10 == 0 and extra > 2):
        began, extra = time.monotonic(), extra + 1 if notices else 0
        with comm.iteration(update):
            comm.all_reduce(np.ones(1))
            time.sleep(0.01)
        if not {CONTROL}:
            state["seconds"] += time.monotonic() - began
    state.update(epoch=state["epoch"] + 1, batch=0)
comm.close()
"""


def scenario():
    job = Job(PROGRAM, 1, replica_size=1, checkpoints="folder")
    job.launch()
    job.expect("commit", 3)
    job.launchers[0].terminate()
    until(job.has_ended)
    last, codes = job.count(), job.codes()
    first = job.resume()
    Path("record").write_text("")
    return first <= last, f"it exited with {codes} after {last} batches, and resumed after {first}"


main(scenario)
