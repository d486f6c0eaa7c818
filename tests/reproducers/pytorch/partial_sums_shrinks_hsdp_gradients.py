#!/usr/bin/env python3
"""HSDP reduces in float16, the script passes partial_sums=True, and one replica of two is killed.

HSDP's gradients must still be the mean over the replicas that are present. Every rank's own is 1
here. The control leaves partial_sums out.
"""

import _job
import torch
import torch.distributed as dist
from torch import nn


def rank(_):
    from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2, max_missing=2)
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    torch.manual_seed(0)
    model = nn.Linear(4, 4, bias=False)
    fully_shard(model, mesh=mesh, mp_policy=MixedPrecisionPolicy(torch.float16, torch.float16))
    seen = {}

    def body(i):
        if (i, comm.rank) == (3, 3):
            _job.die_once()
        model(torch.ones(4)).sum().backward()
        seen[i] = model.weight.grad.to_local().mean().item()

    def on_commit(commit):
        _job.note("gradients", [len(commit.replicas), seen[commit.iteration]])

    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    replica = driftsum.torch.Replica(
        model, optimizer, on_commit=on_commit, partial_sums=not _job.CONTROL
    )
    replica.run(6, body)
    replica.wait_for_all(seconds=40)
    dist.destroy_process_group()


def check():
    if (job := _job.Job(4, restarts=1, seconds=120)).was_refused():
        _job.verdict(0, f"refused: {job.first_error()}")
    if 1 not in (means := dict(job.notes("gradients")[0])):
        _job.verdict(2, "no iteration lacked a replica")
    text = f"exit 0; the gradient is {means[2]} with both replicas, and {means[1]} with one"
    _job.verdict(means[1] != 1, f"{text}. Due: 1.0")


_job.main(rank, check)
