#!/usr/bin/env python
"""A pipeline evaluates between its epochs, and a last stage is killed in the second.

The replay leaves the stages' messages out, so the replacement unpickles memory that nothing has
written. The control evaluates in `record`.
"""

import os
import signal

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(ranks=4, FAULT="kill 1 step 4")
    end = job.code, job.last("end", 1)
    verdict(end != (0, 6), f"exit code, and rank 1's end: {end} for (0, 6)")

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

import driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=2)
mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "pp"))
model, x = nn.Linear(4, 4), torch.ones(8, 4)
stage = PipelineStage(model, comm.shard, 2, torch.device("cpu"), group=mesh.get_group("pp"))
schedule = ScheduleGPipe(stage, 4, loss_fn=nn.functional.mse_loss)


def body(i):
    with replica.no_sync():
        schedule.step(target=x) if comm.shard else schedule.step(x)
    fault(f"step {i}")


@torch.no_grad()
def evaluate():
    schedule.eval(target=x) if comm.shard else schedule.eval(x)


replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
replica.run(3, body)
try:
    replica.record(evaluate) if CONTROL else evaluate()
except Exception as error:
    report(end=repr(error))
    # The other ranks would wait for `timeout`.
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
    raise
replica.run(6, body)
replica.wait_for_all(30)
report(end=replica.iteration)
