#!/usr/bin/env python
"""Each replica keeps a running mean of its own inputs in a buffer, and on_commit saves.

The resume must be exact. In the control all replicas have the same inputs.
"""

import _job


def rank(case):
    import torch

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    model.register_buffer("centre", torch.zeros(4))

    def on_commit(commit):
        if commit.iteration == 3:
            replica.save_checkpoint(case)

    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    if _job.Path(case).exists():
        replica.load_checkpoint(case)
    for i in replica.iterations(8):
        x = _job.data(i, 0 if _job.CONTROL else comm.rank, 3, 4)
        model(x - model.centre).square().mean().backward()
        model.centre.lerp_(x.mean(0), 0.1)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    folder = str(_job.FOLDER / "saved")
    calm, resumed = (_job.Job(2, folder).require_success() for _ in range(2))
    off = _job.distance(calm.last("weights")[0], resumed.last("weights")[0])
    _job.verdict(off > 0, f"exit 0, and the resumed weights are {off:.2g} off. Due: 0")


_job.main(rank, check)
