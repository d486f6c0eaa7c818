#!/usr/bin/env python
"""A pipeline evaluates in `on_commit`, and a first stage is killed after its first microbatch.

The last stage is healthy, so it must train on, to an undisturbed run's weights. The control kills
before the evaluation.
"""

import time

import _job


def rank(case):
    import torch
    import torch.distributed as dist
    from torch import nn
    from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "pp"))
    torch.manual_seed(comm.shard)
    model, scored = nn.Linear(4, 4), _job.FOLDER / f"scored-{comm.replica}"
    held_out = _job.data(99, comm.replica, 8, 4)

    def loss(output, target):
        if not model.training:
            scored.touch()
        return nn.functional.mse_loss(output, target)

    def strike(_, inputs):
        if inputs[0].equal(held_out[-2:]):
            while not scored.exists():
                time.sleep(0.01)
            _job.die_once()

    if is_victim := case == "kill" and comm.rank == 2:
        model.register_forward_pre_hook(strike)
    stage = PipelineStage(model, comm.shard, 2, torch.device("cpu"), group=mesh.get_group("pp"))
    schedule = ScheduleGPipe(stage, 4, loss_fn=loss)

    def body(i):
        x = _job.data(i, comm.replica, 8, 4)
        with replica.no_sync():
            schedule.step(target=x.sin()) if comm.shard else schedule.step(x)

    def on_commit(commit):
        if commit.iteration == 3:
            if is_victim and _job.CONTROL:
                _job.die_once()
            model.eval()
            with torch.no_grad():
                schedule.eval(target=held_out.sin()) if comm.shard else schedule.eval(held_out)
            model.train()

    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))
    dist.destroy_process_group()


def check():
    due = _job.Job(4).require_success().last("weights")
    job = _job.Job(4, "kill", restarts=4)
    if job.code or job.notes("errors"):
        _job.verdict(1, f"exit {job.code}; ranks {[*job.notes('errors')]} got {job.first_error()}")
    got = job.last("weights")
    off = _job.distance(due[0] + due[1], got[0] + got[1])
    _job.verdict(off > 0, f"exit 0, with weights {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
