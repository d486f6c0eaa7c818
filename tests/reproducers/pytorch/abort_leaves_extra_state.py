#!/usr/bin/env python3
"""A layer anneals its temperature in each training pass, and saves it with get_extra_state().

So that is part of the model's state_dict. One kill with max_missing=0 must leave an undisturbed
run's state. The control has no kill.
"""

import _job
import torch
from torch import nn


class Annealed(nn.Module):
    temperature = 2.0

    def forward(self, x):
        if self.training:
            self.temperature *= 0.9
        return (x / self.temperature).softmax(-1)

    def get_extra_state(self):
        return self.temperature

    def set_extra_state(self, state):
        self.temperature = state


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), Annealed())

    def body(i):
        model(_job.data(i, comm.rank, 2, 4))[:, 0].mean().backward()
        if case == "kill" and (i, comm.rank) == (4, 1) and not _job.CONTROL:
            _job.die_once()

    driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 1.0)).run(10, body)
    _job.note("state", [model[1].temperature, *_job.whole(model.parameters())])
    torch.distributed.destroy_process_group()


def check():
    if (calm := _job.Job(2, restarts=1)).was_refused():
        _job.verdict(0, f"refused: {calm.first_error()}")
    due, got = (
        it.last("state")[0] for it in (calm, _job.Job(2, "kill", restarts=1).require_success())
    )
    text = f"exit 0, temperature {got[0]:.4f}, weights off by {_job.distance(got[1:], due[1:]):.2g}"
    _job.verdict(got != due, f"{text}. Due: {due[0]:.4f} and 0")


_job.main(rank, check)
