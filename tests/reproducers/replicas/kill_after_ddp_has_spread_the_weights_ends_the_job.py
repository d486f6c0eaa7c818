#!/usr/bin/env python
"""Rank 0 is killed after DDP has spread its pretrained weights, before iteration 0.

A replacement skips reading them. The job must go on from DDP's. The control has no kill.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    if comm.rank == 0 and not comm.joined_late:
        nn.init.ones_(model.weight)
    model = nn.parallel.DistributedDataParallel(model)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    _job.once(f"built-{comm.rank}")
    if case == "kill" and comm.rank == 0:
        while not (_job.FOLDER / "once-built-1").exists():
            _job.time.sleep(0.05)
        _job.die_once()
    for i in replica.iterations(6):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm = _job.Job(2).require_success()
    job = _job.Job(2, "" if _job.CONTROL else "kill", restarts=1)
    text = f"exit {job.code}, {job.first_error()}. Due: an undisturbed run's weights"
    _job.verdict(job.last("weights") != calm.last("weights"), text)


_job.main(rank, check)
