#!/usr/bin/env python
"""A DDP probe in `state` is trained after the loop, by plain PyTorch. No fault.

All ranks must end with one probe, or the script be refused. The control leaves it out of `state`.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model, probe = nn.Linear(4, 2), nn.parallel.DistributedDataParallel(nn.Linear(2, 1))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(model, optimizer, state=[] if _job.CONTROL else [probe])
    for i in replica.iterations(4):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    fitting = torch.optim.SGD(probe.parameters(), lr=0.1)
    for i in range(4):
        fitting.zero_grad()
        probe(model(_job.data(i, comm.rank, 3, 4)).detach()).square().mean().backward()
        fitting.step()
    _job.note("weights", _job.whole(probe.parameters()))


def check():
    job = _job.Job(2)
    if job.was_refused():
        _job.verdict(0, job.first_error())
    off = _job.distance(*job.last("weights").values())
    _job.verdict(off > 0, f"exit 0, and the ranks' probes are {off:.2g} apart. Due: 0")


_job.main(rank, check)
