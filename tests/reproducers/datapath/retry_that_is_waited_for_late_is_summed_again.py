#!/usr/bin/env python3
"""Rank 0's wait times out, and it starts the sum again with a copy, while it keeps the first
handle. It does other work before it waits for that retry, and meanwhile its peer's next sum has
that gradient once more. A right sum, or an error, is due.

--control: it waits again on the first handle.
"""

import os
import time

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    _, peer = run("ab", timeout="20s")
    need(peer.get("sums"), peer)
    verdict(peer["sums"] not in ([2], [2, 20]), f"the peer got {peer['sums']}, and [2, 20] was due")

import numpy as np

import driftsum

with driftsum.init() as comm:
    while comm.rank == 1 and not os.path.exists("has-waited"):
        time.sleep(0.02)
    sums, until = [], time.time() + 15
    try:
        for batch in range(2):
            gradient = np.full(4, 10**batch)
            first = comm.all_reduce_async(gradient)
            try:
                first.wait(0.01 if (comm.rank, batch) == (0, 0) else None)
            except driftsum.Timeout:
                open("has-waited", "w").close()
                retry = first if CONTROL else comm.all_reduce_async(gradient := gradient.copy())
                while not CONTROL and not os.path.exists("has-two-sums") and time.time() < until:
                    time.sleep(0.02)
                retry.wait()
            sums.append(int(gradient[0]))
    except driftsum.Error:
        pass
    open("has-two-sums", "w").close()
    say(sums=sums)
