#!/usr/bin/env python3
"""Sparse embeddings with SparseAdam and a margin loss, which gives some rows a gradient of zero. No
fault.

The weights must be one process's. The control's loss is smooth, so no row that is used has a zero.
"""

import _job
import torch
from torch import nn

STEPS = 30


def build():
    torch.manual_seed(0)
    model = nn.Embedding(50, 4, sparse=True, dtype=torch.float64)
    return model, torch.optim.SparseAdam(model.parameters(), 0.05)


def loss(model, i, rank):
    rows = torch.randperm(50, generator=torch.Generator().manual_seed(1000 * i + rank))
    anchor, near, far = model(rows[:12].view(3, 4))
    gap = (anchor * far).sum(1) - (anchor * near).sum(1) + 0.5
    return (nn.functional.softplus(gap) if _job.CONTROL else gap.relu()).mean()


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    model, optimizer = build()
    replica = driftsum.torch.Replica(model, optimizer)
    replica.run(STEPS, lambda i: loss(model, i, comm.rank).backward())
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    model, optimizer = build()
    for i in range(STEPS):
        optimizer.zero_grad()
        ((loss(model, i, 0) + loss(model, i, 1)) / 2).backward()
        optimizer.step()
    weights = _job.Job(2).require_success().last("weights")[0]
    off = _job.distance(weights, _job.whole(model.parameters()))
    _job.verdict(off > 1e-6, f"exit 0, with weights {off:.2g} from one process's. Due: under 1e-6")


_job.main(rank, check)
