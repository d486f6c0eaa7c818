#!/usr/bin/env python3
"""Two shuffled loaders, as for mixup, negative samples or two unpaired domains. No fault.

PyTorch shuffles each in its own way. Through Batches they must not always pair sample k with sample
k. The control reads the same loaders with zip().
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
    if _job.CONTROL:
        anchors, negatives = zip(
            *(pair for _ in range(3) for pair in zip(*loaders, strict=False)), strict=False
        )
    else:
        anchors, negatives = map(driftsum.torch.Batches, loaders)

    def body(i):
        one, other = anchors[i], negatives[i]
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
