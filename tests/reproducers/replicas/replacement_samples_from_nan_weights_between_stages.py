#!/usr/bin/env python
"""A script prints a sample of its model, and then trains it with a new head. Rank 0 is killed.

That must leave an undisturbed run's weights. The control has no kill.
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
    if case == "kill" and comm.rank == 0:
        _job.die_once()
    print("a sample:", torch.multinomial(encoder(torch.ones(4)).softmax(0), 1))
    model = nn.Sequential(encoder, nn.Linear(4, 2))
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    for i in replica.iterations(6):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm = _job.Job(2).require_success()
    job = _job.Job(2, "" if _job.CONTROL else "kill", restarts=1, seconds=50)
    text = f"exit {job.code}, {job.first_error()}. Due: an undisturbed run's weights"
    _job.verdict(job.last("weights") != calm.last("weights"), text)


_job.main(rank, check)
