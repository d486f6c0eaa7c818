#!/usr/bin/env python3
"""Only the first replica reads the pretrained weights, as the guide allows. No fault.

The script records a baseline before it trains, which must be that of those weights. In the control
every replica reads them.
"""

import _job
import torch
import torch.distributed as dist
from torch import nn


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 4, bias=False)
    if comm.replica == 0 or _job.CONTROL:
        model.load_state_dict({"weight": torch.eye(4)})

    def loss(i):
        return nn.functional.mse_loss(model(x := _job.data(i, comm.rank, 8, 4)), x)

    @torch.no_grad()
    def evaluate():
        dist.all_reduce(mean := loss(99), dist.ReduceOp.AVG)
        return mean.item()

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    _job.note("baseline", replica.record(evaluate))
    replica.run(3, lambda i: loss(i).backward())
    dist.destroy_process_group()


def check():
    if (job := _job.Job(2)).was_refused():
        _job.verdict(0, f"refused: {job.first_error()}")
    baseline = job.last("baseline")[0]
    _job.verdict(baseline != 0, f"exit 0, and the recorded loss is {baseline:.3g}. Due: 0")


_job.main(rank, check)
