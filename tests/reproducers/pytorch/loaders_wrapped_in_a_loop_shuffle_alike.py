#!/usr/bin/env python3
"""Two shuffled loaders are wrapped in the first body. No fault.

They must not always pair sample k with sample k. The control wraps them before the loop.
"""

import _job
import torch
from torch import nn
from torch.utils.data import DataLoader


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(comm.rank)
    model, pairs = nn.Embedding(200, 4), {}
    loaders = [DataLoader(range(200), batch_size=10, shuffle=True) for _ in range(2)]
    wrapped = list(map(driftsum.torch.Batches, loaders)) if _job.CONTROL else []

    def body(i):
        wrapped[:] = wrapped or map(driftsum.torch.Batches, loaders)
        one, other = (it[i] for it in wrapped)
        pairs[i] = int((one == other).sum())
        (model(one) * model(other)).mean().backward()

    driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1)).run(60, body)
    _job.note("same", sum(pairs.values()))
    torch.distributed.destroy_process_group()


def check():
    same = _job.Job(2).require_success().last("same")[0]
    _job.verdict(
        same > 30, f"in 3 epochs {same} of 600 samples were paired with themselves. Due: about 3"
    )


_job.main(rank, check)
