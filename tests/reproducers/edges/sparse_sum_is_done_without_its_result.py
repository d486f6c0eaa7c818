#!/usr/bin/env python3
"""A sparse `all_reduce` times out on two ranks, since the third is late. Rank 0 polls
`error.handle.done()`. That says True once the first of the operation's calls has ended, while the
tensor still lacks the sum. --control: the tensor is dense.
"""

import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("abc")[0]
    need("waited" in said, said)
    verdict(
        said["done"] != 6,
        f"the tensor held {said['done']} when done(), and {said['waited']} after a wait; 6 is due",
    )

from datetime import timedelta

import torch
import torch.distributed as dist

import driftsum.torch


def wait_for(*paths):
    while not all(map(os.path.exists, paths)):
        time.sleep(0.05)


comm = driftsum.torch.init_process_group()
tensor = torch.full((4,), comm.rank + 1.0)
tensor = tensor if CONTROL else tensor.to_sparse()
if comm.rank == 2:
    wait_for("timed-out-0", "timed-out-1")
    open("calling", "w").close()
dist.group.WORLD.set_timeout(timedelta(seconds=30 if comm.rank == 2 else 1))
try:
    dist.all_reduce(tensor)
except driftsum.Timeout as error:
    open(f"timed-out-{comm.rank}", "w").close()
    if comm.rank == 1:
        wait_for("polled")  # The sum needs this rank's next call, so rank 0 can't be done before.
    polls = 0
    while not error.handle.done():
        polls += os.path.exists("calling")
        if polls == 100:
            open("polled", "w").close()
        time.sleep(0.05)
    say(done=tensor.to_dense()[0].item())
    open("polled", "w").close()
    error.handle.wait(30)
    say(waited=tensor.to_dense()[0].item())
dist.destroy_process_group()
