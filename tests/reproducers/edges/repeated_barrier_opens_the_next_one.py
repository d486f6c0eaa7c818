#!/usr/bin/env python3
"""A rank gives a barrier a limit of its own, by `barrier_async().wait(seconds)`, and calls again
after the `Timeout`. A barrier has no array by which to know a repeat, so that takes the next step.
The peer then passes its next barrier, which this rank has not come to, with no error.
--control: the second try is a blocking `barrier()`, which is refused.
"""

import contextlib
import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", timeout=20)
    need(said[0].get("retried") and "passed" in said[1], said)
    verdict(
        said[1]["passed"] > 1, f"rank 0 came to 1 barrier, and rank 1 passed {said[1]['passed']}"
    )

import driftsum


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.02)


with driftsum.init() as comm:
    if comm.rank == 0:
        try:
            comm.barrier_async().wait(0.01)
        except driftsum.Timeout:
            say(retried=True)
            with contextlib.suppress(driftsum.Error):
                comm.barrier() if CONTROL else comm.barrier_async().wait(0.01)
        open("retried", "w").close()
        wait_for("ended")
    else:
        wait_for("retried")
        with contextlib.suppress(driftsum.Error):
            for count, seconds in (1, 20), (2, 5):
                comm.barrier_async().wait(seconds)
                say(passed=count)
        open("ended", "w").close()
