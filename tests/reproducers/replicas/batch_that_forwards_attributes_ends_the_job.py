#!/usr/bin/env python
"""A batch's class gives its fields as attributes, by __getattr__.

No fault. In the control it has a plain attribute.
"""

import _job


def rank(case):
    import torch
    from torch import nn
    from torch.utils.data import DataLoader

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)

    class Batch:
        def __init__(self, rows):
            self.fields = {"x": torch.stack(rows)}

        if _job.CONTROL:
            x = property(lambda self: self.fields["x"])
        else:

            def __getattr__(self, name):
                if name in self.fields:
                    return self.fields[name]
                raise AttributeError(name)

    model = nn.Linear(4, 2)
    batches = driftsum.torch.Batches(
        DataLoader(_job.data(0, comm.rank, 64, 4), 4, collate_fn=Batch)
    )
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    for i in replica.iterations(6):
        model(batches[i].x).square().mean().backward()


def check():
    job = _job.Job(2)
    _job.verdict(job.code != 0, f"exit {job.code}, {job.first_error()}. Due: exit 0")


_job.main(rank, check)
