#!/usr/bin/env python
"""Two hosts are pre-empted in turn. The script's SIGTERM handler tidies up, and exits with 1.

The second host saves the last copy, and the same command must go on from it. Instead the exit of
the first host's rank deletes that checkpoint. With --control the handler exits with 143.
"""

import signal

from _support import CONTROL, HERE, Job, hosts, script, verdict, whole

script(f"""
import os, signal, sys, time
import numpy as np
import driftsum

def tidy_up(*_):
    print("tidies up")
    while not os.path.exists("tidy"):
        time.sleep(0.02)
    sys.exit({143 if CONTROL else 1})

signal.signal(signal.SIGTERM, tidy_up)
comm = driftsum.init(replica_size=1)
state = np.zeros(4)
comm.share_state(lambda: state, lambda saved: np.copyto(state, saved))
while True:
    with comm.iteration(lambda: np.add(state, 1, out=state)) as it:
        print(f"in {{it.number}}")
        time.sleep(0.05)
        comm.barrier()
    print(f"committed {{comm.committed}}")
""")


def launch():
    settings = hosts(2) | {"checkpoints": HERE / "run"}
    return [Job(f"-n 1 --restart --hostfile hosts --host-index {it}", **settings) for it in (0, 1)]


(jobs := launch())[0].until("committed 20\n")
for job in reversed(jobs):
    job.process.send_signal(signal.SIGTERM)
    job.until("tidies up")
saved = whole(HERE / "run", 1)
(HERE / "tidy").touch()
codes = [job.end() for job in jobs]
left = whole(HERE / "run", 1)
began = int(launch()[0].until(r"\bin (\d+)\n")[0])
verdict(
    began < jobs[0].committed(),
    f"{jobs[0].committed()} commits; the folder had {saved}, and {left} after exits with {codes}; "
    f"the job began again at {began}",
)
