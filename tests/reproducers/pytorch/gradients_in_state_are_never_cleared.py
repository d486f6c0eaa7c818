#!/usr/bin/env python3
"""A script has two DDP models. The second and its optimizer are in `state`, and `update` steps
both.

The guide allows a trained parameter in `state`, and says that zero_grad() goes nowhere. No fault.
The weights must be one process's, or the script be refused. In the control `update` clears them.
"""

import _job
import torch
from torch import nn

STEPS = 20


def build():
    torch.manual_seed(0)
    parts = nn.Linear(4, 4), nn.Linear(4, 4)
    return parts, [torch.optim.SGD(it.parameters(), 0.05) for it in parts]


def loss(parts, i, rank):
    return (parts[1](parts[0](_job.data(i, rank, 2, 4))) - 1).square().mean()


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    parts, optimizers = build()
    parts = list(map(nn.parallel.DistributedDataParallel, parts))

    def update():
        for optimizer in optimizers:
            optimizer.step()
            if _job.CONTROL:
                optimizer.zero_grad()

    state = [parts[1], optimizers[1]]
    replica = driftsum.torch.Replica(parts[0], optimizers[0], state=state, update=update)
    replica.run(STEPS, lambda i: loss(parts, i, comm.rank).backward())
    _job.note("weights", _job.whole(parts[1].parameters()))
    torch.distributed.destroy_process_group()


def check():
    parts, optimizers = build()
    for i in range(STEPS):
        ((loss(parts, i, 0) + loss(parts, i, 1)) / 2).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    if (job := _job.Job(2, restarts=1)).was_refused():
        _job.verdict(0, f"refused: {job.first_error()}")
    off = _job.distance(job.last("weights")[0], _job.whole(parts[1].parameters()))
    _job.verdict(off > 1e-5, f"exit 0, with weights {off:.2g} from one process's. Due: under 1e-5")


_job.main(rank, check)
