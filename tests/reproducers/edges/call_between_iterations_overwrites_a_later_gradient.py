#!/usr/bin/env python3
"""Between iterations a rank starts three sums. Its short wait for the first runs out, and that for
the last raises, so it gives them up by entering the next iteration. But the second call lives on.
When its `timeout` comes, the background thread puts its old input back into the array, which now
holds a gradient, and a wrong sum commits. --control: it leaves the short wait out.
"""

import contextlib
import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", timeout=10, replica_size=1)
    need(all("sum" in it for it in said), said)
    sums = [it["sum"] for it in said]
    verdict(sums != [[200], [200]], f"each rank's gradient was 100, and they committed {sums}")

import numpy as np

import driftsum

with driftsum.init() as comm:
    buckets = [np.ones(4 << 20, np.float32) for _ in range(3)]
    with comm.iteration(lambda: None):
        comm.barrier()
    while comm.rank == 1 and not os.path.exists("has-waited"):
        time.sleep(0.02)
    handles = [comm.all_reduce_async(it) for it in buckets]
    if comm.rank == 0 and not CONTROL:
        with contextlib.suppress(driftsum.Timeout):
            handles[0].wait(0.01)
    open("has-waited", "w").close()
    with contextlib.suppress(driftsum.ConfigError):
        handles[-1].wait()
    del handles
    while comm.committed < 2:
        with comm.iteration(lambda: say(sum=np.unique(buckets[1]).tolist())):
            buckets[1][:] = 100
            time.sleep(float(os.environ["DRIFTSUM_TIMEOUT"]) + 3)
            comm.all_reduce(buckets[1])
