#!/usr/bin/env python
"""on_commit freezes the encoder for an evaluation, saves, and then thaws it.

The resume must be exact. The control saves after the thaw.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Sequential(encoder := nn.Linear(4, 4), nn.Linear(4, 2))

    def on_commit(_):
        if replica.iteration == 4:
            encoder.eval().requires_grad_(False)
            if not _job.CONTROL:
                replica.save_checkpoint(case)
            encoder.train().requires_grad_(True)
            if _job.CONTROL:
                replica.save_checkpoint(case)

    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    if _job.Path(case).exists():
        replica.load_checkpoint(case)
    for i in replica.iterations(10):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    _job.note("weights", _job.whole(model.parameters()))


def check():
    folder = str(_job.FOLDER / "saved")
    calm, resumed = (_job.Job(2, folder).require_success() for _ in range(2))
    off = _job.distance(calm.last("weights")[0], resumed.last("weights")[0])
    _job.verdict(off > 0, f"exit 0, and the resumed weights are {off:.2g} off. Due: 0")


_job.main(rank, check)
