#!/usr/bin/env python3
"""A momentum encoder with a BatchNorm is in `state`, and the body calls it, as in MoCo or BYOL. No
fault.

The guide says that buffers are not compared, and that norms take the first replica's statistics.
The control has a LayerNorm.
"""

import copy

import _job
import torch
from torch import nn


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.LayerNorm(4) if _job.CONTROL else nn.BatchNorm1d(4))
    target = copy.deepcopy(model).requires_grad_(False)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def body(i):
        x = _job.data(i, comm.rank, 8, 4)
        (model(x) - target(x + 0.1 * torch.randn_like(x))).square().mean().backward()

    @torch.no_grad()
    def update():
        optimizer.step()
        for slow, fast in zip(target.parameters(), model.parameters(), strict=False):
            slow.lerp_(fast, 0.1)

    driftsum.torch.Replica(model, optimizer, state=[target], update=update).run(10, body)
    torch.distributed.destroy_process_group()


def check():
    job = _job.Job(2)
    if not job.first_error().startswith("Diverged"):
        job.require_success()
    _job.verdict(bool(job.code), f"exit {job.code}, {job.first_error()[:90]}. Due: exit 0")


_job.main(rank, check)
