#!/usr/bin/env python
"""A job takes a mean between two loops, is pre-empted, and resumes with one more rank.

The replay doesn't find the recorded result, so each rank trains on with its own input. The control
resumes with as many ranks.
"""

import os
import time
from pathlib import Path

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    saves = {"DRIFTSUM_CHECKPOINTS": Path(f"saves-{os.getpid()}").resolve()}
    Job(FAULT="preempt 0 step 4", **saves)
    got = Job(ranks=2 if CONTROL else 3, **saves).must_work().all("scale", None)
    verdict(set(got) != {1.5}, f"the ranks have got {got} from a mean that was 1.5")

import torch
import torch.distributed as dist
from _toy import net, rows

import driftsum.torch

rank = driftsum.torch.init_process_group(replica_size=1).rank
model, scale = net(), torch.ones(())


def body(i):
    (model(rows(4, i * 10 + rank).tensors[0]).square().mean() / scale).backward()
    fault(f"step {i}")
    time.sleep(0.3 * ("FAULT" in os.environ))


replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
replica.run(3, body)
dist.all_reduce(scale := torch.tensor(1.0 + rank), dist.ReduceOp.AVG)
replica.run(200, body)
replica.wait_for_all(30)
report(scale=scale.item())
