#!/usr/bin/env python3
"""In an iteration, a rank logs that its first bucket is late, waits for its last, and clips by the
norm of all, since calls complete in order. It collects the reports at the end of the body. The last
wait succeeds while the first array lacks its sum, and the attempt commits, so the replicas differ.
Equal weights are due, or an error. --control: it leaves the short wait out.
"""

import contextlib
import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", replica_size=1, timeout=20)
    need(all("weights" in it or "error" in it for it in said), said)
    weights = [it["weights"] for it in said if "weights" in it]
    verdict(any(it != weights[0] for it in weights), f"the replicas committed {weights}")

import numpy as np

import driftsum

weights, step = np.zeros(2), np.zeros(2)
with driftsum.init() as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    try:
        while comm.committed < 1:
            with comm.iteration(lambda: np.add(weights, step, out=weights)):
                while comm.rank == 1 and not os.path.exists("has-waited"):
                    time.sleep(0.02)
                gradient = np.array([1.5, 2.0])
                handles = [comm.all_reduce_async(it) for it in np.split(gradient, 2)]
                if not CONTROL and not os.path.exists("has-waited"):
                    with contextlib.suppress(driftsum.Timeout):
                        handles[0].wait(0.01)
                open("has-waited", "w").close()
                handles[-1].wait()
                norm = np.linalg.norm(gradient)
                reports = [it.wait() for it in handles]
                step[:] = gradient / norm
        say(weights=weights.tolist())
    except driftsum.Error as error:
        say(error=repr(error))
