#!/usr/bin/env python
"""A pipeline's loss raises on a stand-in: `Normal` refuses a scale of 0. `run` drops such errors.

So after one kill the job must end with an undisturbed run's weights. The control checks no scale.
"""

import time

import _job


def rank(case):
    if (_job.FOLDER / "once-kill").exists():
        _job.once("replaced")

    import torch
    import torch.distributed as dist
    from torch import nn
    from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
    from torch.distributions import Normal

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "pp"))
    torch.manual_seed(comm.shard)
    model = nn.PReLU() if comm.shard else nn.Sequential(nn.Linear(4, 4), nn.Softplus())

    def loss(scale, target):
        return -Normal(0, scale, validate_args=not _job.CONTROL).log_prob(target).mean()

    shapes = torch.ones(2, 4, requires_grad=comm.shard > 0), torch.ones(2, 4, requires_grad=True)
    stage = PipelineStage(
        model, comm.shard, 2, torch.device("cpu"), *shapes, group=mesh.get_group("pp")
    )
    schedule = ScheduleGPipe(stage, 4, loss_fn=loss)
    microbatches = []

    def strike(*_):
        """Both first stages stop before their last microbatch, and one is killed there."""
        microbatches.append(None)
        if replica.iteration == 4 and len(microbatches) == 4 and _job.once(f"at-{comm.rank}"):
            while not (_job.FOLDER / "once-at-0").exists():
                time.sleep(0.01)
            if comm.rank:
                _job.die_once()
            while not (_job.FOLDER / "once-replaced").exists():
                time.sleep(0.01)

    def body(i):
        microbatches.clear()
        x = _job.data(i, comm.replica, 8, 4)
        with replica.no_sync():
            schedule.step(target=x.sin()) if comm.shard else schedule.step(x)

    if case == "kill" and not comm.shard:
        model.register_forward_pre_hook(strike)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.01))
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))
    dist.destroy_process_group()


def check():
    due = _job.Job(4).require_success().last("weights")
    job = _job.Job(4, "kill", restarts=4)
    if job.code:
        _job.verdict(
            1, f"exit {job.code}; ranks {[*job.notes('errors')]} got {job.first_error()!r}"
        )
    got = job.last("weights")
    off = _job.distance(due[0] + due[1], got[0] + got[1])
    _job.verdict(off > 0, f"exit 0, with weights {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
