#!/usr/bin/env python3
"""Rank 1 posts 30,000 receives with a tag each, which is under half of the documented limit. Then
all ranks make sums, and rank 0 sends the messages. There is no fault, so all of that must complete,
and nobody may be dropped (P94, P34).

--control: the same messages on 10 tags.
"""

import time

from _job import CONTROL, IS_RANK, run, say, verdict

if not IS_RANK:
    said = run("abc", limit=120, max_missing=1, timeout="100s")
    is_right = all(it.get("finished") and not it["missing"] for it in said)
    verdict(not is_right, f"the ranks said {said}, and all were due to finish with nobody missing")

import numpy as np

import driftsum

COUNT = 30_000
TAGS = 10 if CONTROL else COUNT
try:
    with driftsum.init() as comm:
        began, missing = time.monotonic(), set()
        rows = np.arange(COUNT).reshape(-1, 1) * (comm.rank == 0)
        handles = [
            comm.recv_async(rows[it], 0, tag=it % TAGS) for it in range(COUNT) if comm.rank == 1
        ]
        for step in range(20):
            time.sleep(0.1)
            missing.update(comm.all_reduce(np.ones(4)).missing)
            say(sums=step + 1, missing=sorted(missing), seconds=round(time.monotonic() - began))
        handles += [
            comm.send_async(rows[it], 1, tag=it % TAGS)
            for it in range(COUNT)
            if comm.rank == 0 and not missing
        ]
        for handle in handles:
            handle.wait()
        assert comm.rank == 2 or (rows.ravel() == np.arange(COUNT)).all()
        say(finished=True, seconds=round(time.monotonic() - began))
except driftsum.Error as error:
    say(error=type(error).__name__)
