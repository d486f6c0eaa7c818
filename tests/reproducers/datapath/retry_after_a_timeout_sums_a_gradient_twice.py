#!/usr/bin/env python3
"""Each rank sums one gradient for each of four batches, and calls again if a call times out, since
the error has left the array as it was. A peer is late once. Then batch 1 of rank 0 is in two sums,
and every later sum mixes two batches, with no error. errors.md excuses that with a note. A right
sum, or an error, is due. --control: no peer is late.
"""

import time

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", timeout="5s")
    need(all("sums" in it for it in said), said)
    sums, due = [it["sums"] for it in said], [2, 20, 200, 2000]
    verdict(
        any(it != due[: len(it)] for it in sums),
        f"the ranks got {sums}, and {due} was due on both, as far as they came",
    )

import numpy as np

import driftsum

with driftsum.init() as comm:
    sums = []
    try:
        for batch in range(4):
            time.sleep(7 if (comm.rank, batch) == (1, 1) and not CONTROL else 0)
            gradient = np.full(4, 10**batch)
            try:
                comm.all_reduce(gradient)
            except driftsum.Timeout:
                comm.all_reduce(gradient)
            sums.append(int(gradient[0]))
    except driftsum.Error:
        pass
    say(sums=sums)
