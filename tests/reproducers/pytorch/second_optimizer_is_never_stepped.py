#!/usr/bin/env python3
"""Muon trains the matrices and AdamW the rest. No fault.

The guide says to take `optimizer.step()` out of the loop, and to put a second optimizer in `state`.
Replica must then step it, or refuse the script. The control steps both in `update=`.
"""

import _job
import torch
from torch import nn


def build():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.LayerNorm(4), nn.Linear(4, 4))
    rest = [it for it in model.parameters() if it.dim() < 2]
    muon = torch.optim.Muon([it for it in model.parameters() if it.dim() == 2], 0.02)
    return model, rest, muon, torch.optim.AdamW(rest, 0.02)


def loss(model, i, rank):
    return (model(_job.data(i, rank, 8, 4)) - 1).square().mean()


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    model, rest, muon, adam = build()
    update = (lambda: (muon.step(), adam.step())) if _job.CONTROL else None
    replica = driftsum.torch.Replica(model, muon, state=[adam], update=update)
    replica.run(30, lambda i: loss(model, i, comm.rank).backward())
    _job.note("rest", _job.whole(rest))
    torch.distributed.destroy_process_group()


def check():
    job = _job.Job(2, restarts=1)
    if job.was_refused():
        _job.verdict(0, f"refused: {job.first_error()}")
    moved = _job.distance(job.last("rest")[0], _job.whole(build()[1]))
    text = f"exit 0, and in 30 iterations the second optimizer's parameters moved by {moved:.2g}"
    _job.verdict(moved == 0, f"{text}. Due: that they train, or a ConfigError")


_job.main(rank, check)
