#!/usr/bin/env python3
"""`collate_fn` returns an object of the script's own class, and the body scales its targets.

"The body may change its batch: the next attempt gets a fresh copy." One kill with max_missing=0
must leave an undisturbed run's weights. In the control the batch is a dataclass.
"""

import dataclasses

import _job
import torch
from torch import nn
from torch.utils.data import DataLoader


class Batch:
    inputs: torch.Tensor
    targets: torch.Tensor

    def __init__(self, samples):
        self.inputs = torch.stack(samples)
        self.targets = 255 * self.inputs.sigmoid()


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 4)
    collate = dataclasses.dataclass(init=False)(Batch) if _job.CONTROL else Batch
    batches = driftsum.torch.Batches(
        DataLoader(_job.data(0, comm.rank, 64, 4), 4, collate_fn=collate)
    )

    def body(i):
        batch = batches[i]
        batch.targets = batch.targets / 255
        (model(batch.inputs) - batch.targets).square().mean().backward()
        if case == "kill" and (i, comm.rank) == (4, 1):
            _job.die_once()

    driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1)).run(8, body)
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    if (calm := _job.Job(2, restarts=1)).was_refused():
        _job.verdict(0, f"refused: {calm.first_error()}")
    job = _job.Job(2, "kill", restarts=1).require_success()
    off = _job.distance(calm.last("weights")[0], job.last("weights")[0])
    _job.verdict(off > 0, f"exit 0, with weights {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
