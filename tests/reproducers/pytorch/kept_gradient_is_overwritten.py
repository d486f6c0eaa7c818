#!/usr/bin/env python3
"""An optimizer keeps the last step's `grad`, as optimistic descent and gradient filters do. No
fault.

That is right in one process and under DDP, where zero_grad() lets go of the tensor and backward
makes a new one. The control keeps a clone.
"""

import _job
import torch
from torch import nn


class Optimistic(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for it in group["params"]:
                it -= group["lr"] * (2 * it.grad - self.state[it].get("last", it.grad))
                self.state[it]["last"] = it.grad.clone() if _job.CONTROL else it.grad


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(**({"replica_size": 1} if case == "replica" else {}))
    torch.manual_seed(0)
    model = nn.parallel.DistributedDataParallel(nn.Linear(4, 4))
    optimizer = Optimistic(model.parameters())

    def body(i):
        (model(_job.data(i, comm.rank, 2, 4)) - 1).square().mean().backward()

    if case == "replica":
        driftsum.torch.Replica(model, optimizer).run(10, body)
    else:
        for i in range(10):
            optimizer.zero_grad()
            body(i)
            optimizer.step()
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    due = _job.Job(2, "ddp").require_success().last("weights")[0]
    if (job := _job.Job(2, "replica")).was_refused():
        _job.verdict(0, f"refused: {job.first_error()}")
    off = _job.distance(job.last("weights")[0], due)
    _job.verdict(
        off > 1e-5, f"exit 0, with weights {off:.2g} from those of plain DDP. Due: under 1e-5"
    )


_job.main(rank, check)
