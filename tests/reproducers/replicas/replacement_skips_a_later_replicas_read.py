#!/usr/bin/env python
"""Rank 0 reads a second stage's weights `if not comm.joined_late`, and is killed after that.

The job must not end with 0 and other weights. The control's read has no such guard.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    for stage, model in enumerate([nn.Linear(4, 2), nn.Linear(4, 2)]):
        if stage and comm.rank == 0 and (_job.CONTROL or not comm.joined_late):
            nn.init.ones_(model.weight)
        if stage and comm.rank == 0 and case == "kill":
            _job.die_once()
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        for i in replica.iterations(4):
            model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm, job = _job.Job(2).require_success(), _job.Job(2, "kill", restarts=1)
    is_wrong = job.code == 0 and job.last("weights") != calm.last("weights")
    _job.verdict(is_wrong, f"exit {job.code}. Due: an undisturbed run's weights, or an error")


_job.main(rank, check)
