#!/usr/bin/env python3
"""A body chooses which part of the model trains, as a GAN's or a blockwise fine-tuning's does. No
fault.

turns even iterations train one layer and odd ones the other. The body clips after backward()
refrozen from iteration 3 on the body unfreezes a layer, runs backward(), and freezes it again

The control gets the same gradients with backward(inputs=...), and freezes nothing.
"""

import _job
import torch
from torch import nn

STEPS = {"turns": 8, "refrozen": 4}


def build():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    return model, torch.optim.SGD(model.parameters(), 0.5)


def loss(model, i, rank):
    return (model(_job.data(i, rank, 2, 4)) - _job.data(i, rank + 9, 2, 4)).square().mean()


def compute(model, case, i, ranks, toggles):
    layer = model[i % 2 if case == "turns" else int(i >= 3)]
    if toggles:
        model.requires_grad_(False)
        layer.requires_grad_(True)
    total = sum(loss(model, i, rank) for rank in ranks) / len(ranks)
    total.backward(inputs=None if toggles else list(layer.parameters()))
    if case == "turns":
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    elif toggles and i >= 3:
        layer.requires_grad_(False)


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    model, optimizer = build()
    replica = driftsum.torch.Replica(model, optimizer)
    replica.run(STEPS[case], lambda i: compute(model, case, i, [comm.rank], not _job.CONTROL))
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    seen, is_wrong = [], False
    for case, steps in STEPS.items():
        model, optimizer = build()
        for i in range(steps):
            optimizer.zero_grad()
            compute(model, case, i, [0, 1], True)
            optimizer.step()
        weights = _job.Job(2, case).require_success().last("weights")
        off = _job.distance(weights[0], _job.whole(model.parameters()))
        apart = _job.distance(weights[0], weights[1])
        is_wrong |= off > 1e-5 or apart > 0
        seen.append(f"{case}: {off:.2g} from one process, replicas {apart:.2g} apart")
    _job.verdict(is_wrong, f"exit 0; {'; '.join(seen)}. Due: under 1e-5, and 0")


_job.main(rank, check)
