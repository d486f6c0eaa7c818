#!/usr/bin/env python
"""A script makes a shuffling loader for each epoch, and resumes in the checkpoint's epoch.

The resume must be exact. The control makes one loader for all epochs.
"""

import _job


def rank(case):
    import torch
    from torch import nn
    from torch.utils.data import DataLoader

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    rows, model = _job.data(0, comm.rank, 8, 4), nn.Linear(4, 2)

    def on_commit(_):
        if replica.iteration == 12:
            replica.save_checkpoint(case)

    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    if _job.Path(case).exists():
        replica.load_checkpoint(case)
    batches = None
    for epoch in range(replica.iteration // 8, 2):
        if not (batches and _job.CONTROL):
            batches = driftsum.torch.Batches(DataLoader(range(8), shuffle=True))
        for i in replica.iterations(8 * (epoch + 1)):
            model(rows[at := batches[i]]).square().mean().backward()
            _job.note("rows", [i, int(at)])
    _job.note("weights", _job.whole(model.parameters()))


def check():
    folder = str(_job.FOLDER / "saved")
    calm, resumed = (_job.Job(2, folder).require_success() for _ in range(2))
    off = _job.distance(calm.last("weights")[0], resumed.last("weights")[0])
    read = dict(calm.notes("rows")[0]) | dict(resumed.notes("rows")[0])
    rows = sorted(read[i] for i in range(8, 16))
    _job.verdict(off > 0, f"the epoch has rows {rows}, and the weights are {off:.2g} off. Due: 0")


_job.main(rank, check)
