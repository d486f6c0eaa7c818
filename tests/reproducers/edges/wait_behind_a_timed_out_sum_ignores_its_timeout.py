#!/usr/bin/env python3
"""A peer is late once. A rank logs its sum's `Timeout`, starts the next sum with `async_op=True`,
computes for a moment, and waits. That wait lasts for the job's `timeout` (ten minutes), though the
group's is 0.1 s. A result or an error is due by then. It is tried in 20 groups. --control: the rank
first waits on the error's handle.
"""

import contextlib
import os
import threading
import time
from datetime import timedelta

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")[0]
    need("outcome" in said and said.get("timed_out"), said)
    verdict(said["outcome"] == "nothing", f"within 15 s a wait gave {said['outcome']}")

import torch
import torch.distributed as dist

import driftsum.torch


def end(outcome):
    say(outcome=outcome)
    open("ended", "w").close()
    os._exit(0)


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.02)
        if os.path.exists("ended"):
            os._exit(0)


comm = driftsum.torch.init_process_group()
for turn in range(20):
    group, first, second = dist.new_group(), torch.ones(4), torch.ones(4)
    if comm.rank == 1:
        wait_for(f"timed-out-{turn}")
        dist.all_reduce(first, group=group)
        dist.all_reduce(second, group=group)
        continue
    group.set_timeout(timedelta(seconds=0.1))
    try:
        dist.all_reduce(first, group=group)
    except driftsum.Timeout as error:
        say(timed_out=True)
        open(f"timed-out-{turn}", "w").close()
        if CONTROL:
            error.handle.wait(30)
    (timer := threading.Timer(15, end, ["nothing"])).start()
    with contextlib.suppress(driftsum.Error):
        work = dist.all_reduce(second, group=group, async_op=True)
        time.sleep(0.05)
        work.wait()
    timer.cancel()
if comm.rank == 1:
    wait_for("ended")
end("an outcome each time")
