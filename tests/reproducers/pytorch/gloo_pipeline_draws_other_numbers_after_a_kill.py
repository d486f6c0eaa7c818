#!/usr/bin/env python3
"""A pipeline runs on Gloo inside each replica, and drops layers at random by Python's `random`.

One kill with max_missing=0 must leave an undisturbed run's weights. The control draws from PyTorch.
"""

import random

import _job
import numpy as np
import torch
import torch.distributed as dist
from torch import nn


class Stage(nn.Sequential):
    def forward(self, x):
        for layer in self:
            chance = torch.rand(()).item() if _job.CONTROL else random.random()
            x = x + layer(x).tanh() * (chance > 0.5)
        return x


def rank(case):
    from torch.distributed.pipelining import PipelineStage, Schedule1F1B

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    mesh = dist.init_device_mesh(
        "cpu", (2, 2), mesh_dim_names=("replicate", "pp"), backend_override={"pp": "gloo"}
    )
    torch.manual_seed(comm.shard), np.random.seed(0), random.seed(0)
    model = Stage(*(nn.Linear(4, 4) for _ in range(3)))
    stage = PipelineStage(model, comm.shard, 2, torch.device("cpu"), group=mesh.get_group("pp"))
    schedule = Schedule1F1B(stage, 4, loss_fn=nn.functional.mse_loss)

    def body(i):
        if case == "kill" and (i, comm.rank) == (4, 3):
            _job.die_once()
        x = _job.data(i, comm.replica, 8, 4)
        with replica.no_sync():
            schedule.step(target=x.sin()) if comm.shard else schedule.step(x)

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.5))
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))
    dist.destroy_process_group()


def check():
    due, got = (
        _job.Job(4, it, restarts=4).require_success().last("weights") for it in ("", "kill")
    )
    off = _job.distance(due[0] + due[1], got[0] + got[1])
    _job.verdict(off > 0, f"exit 0, with weights {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
