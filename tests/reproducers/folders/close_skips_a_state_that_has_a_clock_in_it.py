#!/usr/bin/env python
"""A script handles SIGTERM by leaving its loop, and closes. Its `save` includes the time spent.

`save_now()` must save the last commit. With --control `close()` must, and
`save` gives the same bytes each time.
"""

import signal

from _support import CONTROL, HERE, Job, script, verdict, whole

script(f"""
import pickle, signal, time
import numpy as np
import driftsum

notices, state, began = [], np.zeros(4), time.time()
signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
with driftsum.init(replica_size=1) as comm:
    comm.share_state(
        lambda: pickle.dumps((state, {0 if CONTROL else "time.time() - began"})),
        lambda saved: np.copyto(state, pickle.loads(saved)[0]),
    )
    while not notices:
        with comm.iteration(lambda: np.add(state, 1, out=state)):
            time.sleep(0.05)
            comm.barrier()
        print(f"committed {{comm.committed}}")
    {"" if CONTROL else "comm.save_now()"}
""")
(job := Job("-n 2 --restart", checkpoints="run")).until("committed 20\n")
job.end(signal.SIGTERM)
saved = whole(HERE / "run", 1)
verdict(job.committed() not in saved, f"{job.committed()} commits, and the folder has {saved}")
