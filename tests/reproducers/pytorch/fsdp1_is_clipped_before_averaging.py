#!/usr/bin/env python3
"""FSDP1 with use_orig_params shards the model within each replica, and the body clips. No fault.

backward() must return with the gradients averaged, or the script be refused. The control uses
FSDP2.
"""

import _job
import torch
import torch.distributed as dist
from torch import nn

STEPS = 8


def build():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 4))


def loss(model, i, rank):
    return (model(_job.data(i, rank, 2, 4)) - _job.data(i, rank + 9, 2, 4)).square().mean()


def rank(_):
    from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))["shard"]
    if _job.CONTROL:
        model = fully_shard(build(), mesh=mesh)
    else:
        cpu = torch.device("cpu")
        model = FullyShardedDataParallel(
            build(), mesh.get_group(), device_id=cpu, use_orig_params=True
        )

    def body(i):
        loss(model, i, comm.rank).backward()
        nn.utils.clip_grad_norm_(
            model.parameters(), 0.2
        ) if _job.CONTROL else model.clip_grad_norm_(0.2)

    driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.5)).run(STEPS, body)
    _job.note("outputs", _job.whole([model(torch.eye(4))]))
    dist.destroy_process_group()


def check():
    optimizer = torch.optim.SGD((model := build()).parameters(), 0.5)
    for i in range(STEPS):
        optimizer.zero_grad()
        (sum(loss(model, i, rank) for rank in range(4)) / 4).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.2)
        optimizer.step()
    if (job := _job.Job(4, restarts=1)).was_refused():
        _job.verdict(0, f"refused: {job.first_error()}")
    off = _job.distance(job.last("outputs")[0], _job.whole([model(torch.eye(4))]))
    _job.verdict(
        off > 1e-5,
        f"exit 0, and the model's outputs are {off:.2g} from one process's. Due: under 1e-5",
    )


_job.main(rank, check)
