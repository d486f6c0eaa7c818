#!/usr/bin/env python
"""Under HSDP, `on_commit` evaluates, takes the ranks' mean, and sets the learning rate from it.

The agent is killed before that mean, and all ranks outlive it. With `max_missing=0` the job must
end with an undisturbed one's weights. The control's kill is in a body.
"""

import contextlib
import os
import signal
from pathlib import Path

import _job


def kill_the_agent_once():
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            parent = int((process / "stat").read_bytes().rpartition(b")")[2].split()[1])
            is_agent = b"agent" in (process / "cmdline").read_bytes().split(b"\0")
            if parent == os.getppid() and is_agent and _job.once("kill"):
                os.kill(int(process.name), signal.SIGKILL)


def rank(case):
    import torch
    import torch.distributed as dist
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    fully_shard(model, mesh=init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard")))

    def loss(i):
        return model(_job.data(i, comm.rank, 3, 4)).square().mean()

    def body(i):
        if (case, i, comm.rank) == ("killed", 3, 0) and _job.CONTROL:
            kill_the_agent_once()
        loss(i).backward()

    def on_commit(commit):
        if commit.iteration == 3:
            with torch.no_grad():
                mean = loss(99)
            if (case, comm.rank) == ("killed", 0) and not _job.CONTROL:
                kill_the_agent_once()
            dist.all_reduce(mean, dist.ReduceOp.AVG)
            optimizer.param_groups[0]["lr"] = 0.1 * mean.item()

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    replica.run(6, body)
    replica.wait_for_all(30)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm, killed = (_job.Job(4, it, restarts=1).require_success() for it in ("calm", "killed"))
    if not (killed.folder / "once-kill").exists():
        _job.verdict(2, "the agent was not found")
    off = _job.distance(calm.last("weights")[0], killed.last("weights")[0])
    _job.verdict(off > 0, f"the weights are {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
