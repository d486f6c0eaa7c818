#!/usr/bin/env python
"""Rank 0 of three is lost for good, which max_missing allows. A second stage adds a seeded head.

The other two must finish. The control loses rank 2.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    encoder = nn.Linear(4, 4)
    replica = driftsum.torch.Replica(encoder, torch.optim.SGD(encoder.parameters(), lr=0.1))
    for i in replica.iterations(6):
        encoder(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    if case == "kill" and comm.rank == (2 if _job.CONTROL else 0):
        _job.die_once()
    model = nn.Sequential(encoder, nn.Linear(4, 2))
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    for i in replica.iterations(6):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    _job.note("weights", _job.whole(model.parameters()))


def check():
    job = _job.Job(3, "kill", max_missing=1, timeout=15)
    count = len(job.last("weights"))
    _job.verdict(count != 2, f"{count} ranks finished, {job.first_error()}. Due: 2")


_job.main(rank, check)
