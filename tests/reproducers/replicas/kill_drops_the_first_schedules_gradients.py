#!/usr/bin/env python
"""Each body runs two pipeline schedules over one FSDP2 model, since its two tasks differ in shape.

One kill with max_missing=0 must leave an undisturbed run's weights. The control has one schedule.
"""

import _job


def rank(case):
    import torch
    import torch.distributed as dist
    from torch import nn
    from torch.distributed.fsdp import fully_shard
    from torch.distributed.pipelining import PipelineStage, Schedule1F1B

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    mesh = dist.init_device_mesh("cpu", (2, 2, 1), mesh_dim_names=("replicate", "pp", "shard"))
    torch.manual_seed(comm.shard)
    model = fully_shard(nn.Sequential(nn.Linear(4, 4), nn.Tanh()), mesh=mesh["shard"])

    def schedule():
        stage = PipelineStage(model, comm.shard, 2, torch.device("cpu"), group=mesh.get_group("pp"))
        return Schedule1F1B(stage, 4, loss_fn=nn.functional.mse_loss, scale_grads=False)

    tasks = [(schedule(), 8)] * 2 if _job.CONTROL else [(schedule(), 8), (schedule(), 16)]

    def body(i):
        if case == "kill" and (i, comm.rank) == (4, 3):
            _job.die_once()
        for own, rows in tasks:
            x = _job.data(i, comm.replica, rows, 4)
            with replica.no_sync():
                own.step(target=x.sin()) if comm.shard else own.step(x)

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    replica.run(8, body)
    _job.note("weights", _job.whole(it.to_local() for it in model.parameters()))
    dist.destroy_process_group()


def check():
    due, got = (
        _job.Job(4, it, restarts=1).require_success().last("weights") for it in ("", "kill")
    )
    off = _job.distance(due[0] + due[1], got[0] + got[1])
    _job.verdict(off > 0, f"exit 0, with weights {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
