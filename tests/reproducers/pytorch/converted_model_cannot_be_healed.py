#!/usr/bin/env python3
"""on_commit converts the model with `to()`, as the guide allows. Later one rank of three is killed.

The job must end with an undisturbed run's weights. The control has no kill.
"""

import _job
import torch
from torch import nn


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 4)

    def body(i):
        if case == "kill" and (i, comm.rank) == (6, 2) and not _job.CONTROL:
            _job.die_once()
        model(_job.data(i, comm.rank, 2, 4).to(model.weight)).square().mean().backward()

    def on_commit(commit):
        if commit.iteration == 2:
            model.to(torch.bfloat16)

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    driftsum.torch.Replica(model, optimizer, on_commit=on_commit).run(10, body)
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    if (calm := _job.Job(3, restarts=3)).was_refused():
        _job.verdict(0, f"refused before any fault: {calm.first_error()}")
    job = _job.Job(3, "kill", restarts=3, timeout=25, seconds=100)
    text = (
        f"exit {job.code}, {len(job.last('weights'))} of 3 ranks finished, "
        f"{job.first_error()[:120]}"
    )
    _job.verdict(
        job.last("weights") != calm.last("weights"), f"{text}. Due: an undisturbed run's weights"
    )


_job.main(rank, check)
