#!/usr/bin/env python
"""After training come a barrier, each rank's `torch.save` of its own shards, and `wait_for_all`.

A rank is killed before its save. The job must end with 0, and with equal files in both replicas.
The control has no barrier.
"""

import _job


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
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    replica.run(3, lambda i: model(_job.data(i, comm.rank, 3, 4)).square().mean().backward())
    if not _job.CONTROL:
        dist.barrier()
    if comm.rank == 2:
        _job.die_once()
    path = _job.FOLDER / f"{comm.rank}.pt"
    torch.save([it.to_local() for it in model.parameters()], path)
    _job.note("file", _job.whole(torch.load(path)))
    replica.wait_for_all(30)


def check():
    job = _job.Job(4, restarts=1)
    files = job.last("file")
    off = _job.distance(files[0], files[2])
    if "could not make it again" in job.output:
        _job.verdict(1, f"the job has ended with {job.code}, though the file is off by {off}")
    job.require_success()
    _job.verdict(off > 0, f"the file is off by {off}")


_job.main(rank, check)
