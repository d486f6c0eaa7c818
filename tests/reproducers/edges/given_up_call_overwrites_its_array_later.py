#!/usr/bin/env python3
"""A rank starts three sums, and its short wait for the first runs out. The wait for the last raises
`ConfigError`, which says to call `rejoin()`. It does, and fills its arrays anew. But the second
call was not given up: when its `timeout` comes, the background thread puts the old input back into
its array. Both ranks then get a sum with the old gradient. --control: it waits for all first.
"""

import contextlib
import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", timeout=10, replacements="on")
    need(all("sum" in it for it in said), said)
    sums = [it["sum"] for it in said]
    verdict(sums != [[200], [200]], f"each rank filled its array with 100, and they got {sums}")

import numpy as np

import driftsum

with driftsum.init() as comm:
    buckets = [np.ones(4 << 20, np.float32) for _ in range(3)]
    while comm.rank == 1 and not os.path.exists("has-waited"):
        time.sleep(0.02)
    handles = [comm.all_reduce_async(it) for it in buckets]
    for handle in handles[0], handles[-1]:
        with contextlib.suppress(driftsum.Timeout, driftsum.ConfigError):
            handle.wait(0.01 if (comm.rank, handle.step) == (0, 0) else None)
        open("has-waited", "w").close()
    if comm.rank == 0:
        for handle in handles if CONTROL else ():
            handle.wait()
        comm.rejoin()
    del handles, handle
    buckets[1][:] = 100
    time.sleep(float(os.environ["DRIFTSUM_TIMEOUT"]) + 3)
    comm.all_reduce(buckets[1])
    say(sum=np.unique(buckets[1]).tolist())
