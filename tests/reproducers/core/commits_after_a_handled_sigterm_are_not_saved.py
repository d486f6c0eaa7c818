#!/usr/bin/env python
"""A program handles SIGTERM, trains to the end of its epoch, and closes. Those commits are lost.

By default it ends with the interpreter. With --finally it calls `close()` on its way out of
`sys.exit(143)`. The control calls `close()` by itself, which saves them.
"""

import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
notices, weights = [], np.zeros(4)
signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
left = 10
while left:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        time.sleep(0.02)
        comm.all_reduce(noticed := np.array([len(notices)]), op="min")
    if it.committed:
        note("commit", count=int(weights[0]))
        left -= bool(noticed[0])
"""
FINALLY = "try:\n    sys.exit(143)\nfinally:\n    comm.close()"


def scenario():
    ending = "comm.close()" if CONTROL else FINALLY if "--finally" in sys.argv else ""
    job = Job(PROGRAM + ending, 2, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("commit", count=20)
    for launcher in job.launchers.values():
        launcher.terminate()
    assert until(job.has_ended), "the job has not ended"
    codes, count = job.codes(), job.count()
    kept = job.resume()
    return kept == count, f"launchers exited with {codes} at {count} commits, and {kept} were kept"


main(scenario)
