#!/usr/bin/env python3
"""One rank is late once, so a `monitored_barrier` raises on the other, which logs that and goes on.
Every later `monitored_barrier` of that rank then raises `ConfigError`, though all are on time, and
the other rank's blames it. --control: nobody is late.
"""

import os
import time
from datetime import timedelta

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")
    need(all("second" in it for it in said), said)
    need(CONTROL or said[0]["first"].startswith("Timeout"), said)
    seconds = [it["second"] for it in said]
    verdict(seconds != ["passed"] * 2, f"with all on time, the next barrier gave {seconds}")

import torch
import torch.distributed as dist

import driftsum.torch


def barrier(seconds):
    try:
        dist.monitored_barrier(timeout=timedelta(seconds=seconds))
    except driftsum.Error as error:
        return repr(error)[:200]
    return "passed"


comm = driftsum.torch.init_process_group()
while comm.rank == 1 and not CONTROL and not os.path.exists("timed-out"):
    time.sleep(0.05)
say(first=barrier(0.5 if comm.rank == 0 and not CONTROL else 30))
open("timed-out", "w").close()
dist.all_reduce(torch.ones(1))
say(second=barrier(10))
dist.barrier()
dist.destroy_process_group()
