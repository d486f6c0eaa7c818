#!/usr/bin/env python3
"""Each rank sums a copy of each batch's loss with a blocking `dist.all_reduce`, on a worker thread,
and calls again after a `Timeout`. A peer is late once. Off the main thread the backend makes its
call asynchronously, so the repeat is not refused, and takes the next step. The peer gets a sum of
two batches, with no error. --control: it runs on the main thread, where the repeat is refused.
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

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import torch
import torch.distributed as dist

import driftsum.torch


def total(loss):
    dist.all_reduce(tensor := torch.tensor(loss))
    return int(tensor)


def train():
    for batch in range(4):
        while (comm.rank, batch) == (1, 1) and not os.path.exists("timed-out"):
            time.sleep(0.05)
        dist.group.WORLD.set_timeout(timedelta(seconds=1 if (comm.rank, batch) == (0, 1) else 15))
        try:
            sums.append(total(10**batch))
        except driftsum.Timeout:
            say(retried=True)
            open("timed-out", "w").close()
            sums.append(total(10**batch))


comm, sums = driftsum.torch.init_process_group(), []
try:
    train() if CONTROL else ThreadPoolExecutor().submit(train).result()
except driftsum.Error as error:
    say(error=repr(error))
say(sums=sums)
comm.close()
