#!/usr/bin/env python
"""A script evaluates, freezes a layer for good, and saves. Each body begins with `train()`.

A run that resumes from there must end with the same weights. The control doesn't call `eval()`.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))

    def body(i):
        model.train()
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()

    def on_commit(commit):
        if commit.iteration == 3:
            model.train(_job.CONTROL)
            with torch.no_grad():
                model(_job.data(99, 0, 3, 4))
            model[0].requires_grad_(False)
            replica.save_checkpoint(case)

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    if _job.Path(case).exists():
        replica.load_checkpoint(case)
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    folder = str(_job.FOLDER / "saved")
    due, got = (_job.Job(2, folder).require_success().last("weights")[0] for _ in range(2))
    off = _job.distance(due, got)
    _job.verdict(off > 0, f"the resumed run's weights are {off:.2g} from the first's. Due: 0")


_job.main(rank, check)
