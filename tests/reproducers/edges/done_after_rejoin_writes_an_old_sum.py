#!/usr/bin/env python3
"""A rank's wait runs out, and it gives the call up by `rejoin()`, just after the answer has come.
It fills the array anew, and drops the handles that are `done()`. That writes the old sum over the
new gradient, and both ranks get a wrong sum. --control: it drops them without asking.
"""

import contextlib
import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", timeout=20)
    need(all("sum" in it for it in said), said)
    sums = [it["sum"] for it in said]
    verdict(sums != [200, 200], f"each rank filled its array with 100, and they got {sums}")

import numpy as np

import driftsum

with driftsum.init() as comm:
    while comm.rank == 1 and not os.path.exists("has-waited"):
        time.sleep(0.02)
    handles = [comm.all_reduce_async(gradient := np.ones(1)), comm.barrier_async()]
    for handle in handles:
        with contextlib.suppress(driftsum.Timeout, driftsum.ConfigError):
            handle.wait(0.01 if (comm.rank, handle.step) == (0, 0) else None)
        open("has-waited", "w").close()
    if comm.rank == 0:
        comm.rejoin()
    gradient[:] = 100
    handles = [] if CONTROL else [it for it in handles if not it.done()]
    comm.all_reduce(gradient)
    say(sum=gradient[0])
