#!/usr/bin/env python3
"""The script prunes a layer between two loops, which adds a buffer. A rank is killed in the second.

Its replacement replays the script, and so prunes too. The job must end with an undisturbed run's
weights. In the control the kill comes in the first loop.
"""

import _job
import torch
from torch import nn
from torch.nn.utils import prune


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 4)

    def body(i):
        if case == "kill" and (i, comm.rank) == (2 if _job.CONTROL else 6, 1):
            _job.die_once()
        (model(_job.data(i, comm.rank, 2, 4)) - 1).square().mean().backward()

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    replica.run(4, body)
    prune.l1_unstructured(model, "weight", 0.3)
    replica.run(8, body)
    _job.note("weights", _job.whole(model.state_dict().values()))
    torch.distributed.destroy_process_group()


def check():
    if (calm := _job.Job(2, restarts=2)).was_refused():
        _job.verdict(0, f"refused before any fault: {calm.first_error()}")
    job = _job.Job(2, "kill", restarts=2, timeout=30, seconds=120)
    text = (
        f"exit {job.code}, {len(job.last('weights'))} of 2 ranks finished, {job.first_error()[:48]}"
    )
    _job.verdict(
        job.last("weights") != calm.last("weights"), f"{text}. Due: an undisturbed run's weights"
    )


_job.main(rank, check)
