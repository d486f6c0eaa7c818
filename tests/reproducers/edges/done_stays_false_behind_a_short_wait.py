#!/usr/bin/env python3
"""A rank starts three sums, gives the first 10 ms, and then does other work until the last is
`done()`, since steps complete in order. All three steps complete, but `done()` stays false, with no
word, until `timeout` (ten minutes). True is due, with the result or with the error that a wait
gives after 2 s. --control: it leaves the short wait out.
"""

import contextlib
import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")
    need("done" in said[0] and said[1].get("done"), said)
    verdict(not said[0]["done"], f"all steps have completed, and done() gave {said[0]['done']}")

import numpy as np

import driftsum

with driftsum.init() as comm:
    while comm.rank == 1 and not os.path.exists("has-waited"):
        time.sleep(0.02)
    handles = [comm.all_reduce_async(np.full(4, it)) for it in range(3)]
    if comm.rank == 0 and not CONTROL:
        with contextlib.suppress(driftsum.Timeout):
            handles[0].wait(0.01)
    open("has-waited", "w").close()
    deadline = time.monotonic() + 15
    while not handles[-1].done() and time.monotonic() < deadline:
        time.sleep(0.02)
    say(done=handles[-1].done())
