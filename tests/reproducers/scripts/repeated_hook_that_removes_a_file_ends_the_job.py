#!/usr/bin/env python
"""In `on_commit` rank 0 saves and removes the oldest file, and all meet. Rank 1 is killed there.

The step is made again, and the file is gone, so rank 0 raises. Its loss has the step made again,
and so on until its restarts are used up. The test gives up at the third error. The control kills in
the body.
"""

import os
import signal

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT=f"kill 1 {'step' if CONTROL else 'hook'} 7")
    ends = [(it.code, it.last("weights", 1)) for it in (due, got)]
    errors = len(got.all("error"))
    verdict(ends[0] != ends[1], f"exit and weights: {ends[1]} for {ends[0]}, after {errors} errors")

import torch
import torch.distributed as dist
from _toy import net, rows

import driftsum.torch

rank = driftsum.torch.init_process_group(replica_size=1).rank
torch.manual_seed(0)
model = net()


def body(i):
    model(rows(4, i * 10 + rank).tensors[0]).square().mean().backward()
    fault(f"step {i}")


def on_commit(commit):
    if rank == 0:
        torch.save(model.state_dict(), f"{commit.iteration}.pt")
        if commit.iteration >= 2:
            os.remove(f"{commit.iteration - 2}.pt")
    fault(f"hook {commit.iteration}")
    dist.barrier()


optimizer = torch.optim.SGD(model.parameters(), 0.1)
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
try:
    replica.run(12, body)
except FileNotFoundError as error:
    report(error=repr(error))
    if (OUT / "reports").read_text().count("FileNotFoundError") == 3:
        os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
    raise
replica.wait_for_all(30)
report(weights=digest(model.state_dict()))
