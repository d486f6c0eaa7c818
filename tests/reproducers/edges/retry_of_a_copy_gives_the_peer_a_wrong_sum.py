#!/usr/bin/env python3
"""Each rank sums a channels-last gradient for each batch, with `async_op=True`, and calls again if
the wait times out. A peer is late once. The backend sums a packed copy, so the second call is not
known for a repeat, and takes the next step. The peer gets a sum of two batches, with no error.
--control: the gradient is contiguous, and the second call is refused.
"""

import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")
    need(all("sums" in it for it in said) and said[0].get("retried"), said)
    sums, due = [it["sums"] for it in said], [2, 20, 200, 2000]
    verdict(
        any(it != due[: len(it)] for it in sums),
        f"the ranks got {sums}, and {due} was due on both, as far as they came",
    )

from datetime import timedelta

import torch
import torch.distributed as dist

import driftsum.torch

comm, sums = driftsum.torch.init_process_group(), []
layout = torch.contiguous_format if CONTROL else torch.channels_last
try:
    for batch in range(4):
        while (comm.rank, batch) == (1, 1) and not os.path.exists("timed-out"):
            time.sleep(0.05)
        dist.group.WORLD.set_timeout(timedelta(seconds=1 if (comm.rank, batch) == (0, 1) else 15))
        gradient = torch.full((2, 3, 2, 2), 10.0**batch).contiguous(memory_format=layout)
        try:
            dist.all_reduce(gradient, async_op=True).wait()
        except driftsum.Timeout:
            say(retried=True)
            open("timed-out", "w").close()
            dist.all_reduce(gradient, async_op=True).wait()
        sums.append(int(gradient.max()))
except driftsum.Error as error:
    say(error=repr(error))
say(sums=sums)
comm.close()
