#!/usr/bin/env python3
"""A rank posts two buckets, waits briefly for the first so as to log a slow step, and then waits
for the last. A peer is late.

P4: "When step k+1 is done, step k is done and its result is in its array." But the first bucket
keeps this rank's own gradient, while its handle says `done()`. --control: no peer is late.
"""

import time

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    mine, peers = run("ab", timeout="20s")
    need("buckets" in mine or "error" in mine, mine)
    verdict(
        mine.get("buckets", [2, 2]) != [2, 2],
        f"rank 0 has {mine}, and rank 1 {peers}. Buckets of 2.0, or an error, were due",
    )

import numpy as np

import driftsum

with driftsum.init() as comm:
    buckets = [np.ones(1000, np.float32), np.ones(1000, np.float32)]
    comm.barrier()
    time.sleep(4 if comm.rank == 1 and not CONTROL else 0)
    handles = [comm.all_reduce_async(bucket) for bucket in buckets]
    try:
        handles[0].wait(timeout=2)
    except driftsum.Timeout:
        say(logged="a slow step")
    try:
        handles[-1].wait()
        comm.barrier()
        say(
            done=[handle.done() for handle in handles],
            buckets=[float(bucket[0]) for bucket in buckets],
        )
    except driftsum.Error as error:
        say(error=repr(error))
