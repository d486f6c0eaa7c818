#!/usr/bin/env python3
"""Three hosts start one sum of one number in each of 30,000 groups, which is under half of the
documented limit, and then wait for them. There is no fault, so all must complete (P94, P34).

--control: the same sums in 10 groups.
"""

import time

from _job import CONTROL, IS_RANK, run, say, verdict

if not IS_RANK:
    said = run("abc", limit=65, timeout="60s")
    is_right = all(it.get("finished") for it in said)
    verdict(not is_right, f"the ranks said {said}, and all were due to finish")

import numpy as np

import driftsum

COUNT = 30_000
with driftsum.init() as comm:
    groups = [comm.group(range(3)) for _ in range(10 if CONTROL else COUNT)]
    began, rows = time.monotonic(), np.ones((COUNT, 1), np.int32)
    try:
        handles = [groups[at % len(groups)].all_reduce_async(row) for at, row in enumerate(rows)]
        for handle in handles:
            handle.wait()
        say(finished=bool((rows == 3).all()), seconds=round(time.monotonic() - began))
    except driftsum.Error as error:
        say(error=type(error).__name__, summed=int((rows == 3).sum()))
