#!/usr/bin/env python
"""`on_commit` evaluates an EMA by `parameter.data = shadow`, and a kill cuts that short.

Going back loads both into that one memory, so the weights become the EMA, and stay tied to it. The
control kills in the body.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due, got = Job().must_work(), Job(FAULT=f"kill 1 {'step' if CONTROL else 'hook'} 3")
    ends = [(it.code, it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and weights: {ends[1]} for {ends[0]}")

import copy

import torch
import torch.distributed as dist
from _toy import net, rows

import driftsum.torch

rank = driftsum.torch.init_process_group(replica_size=1).rank
torch.manual_seed(0)
model = net()
average = copy.deepcopy(model).requires_grad_(False)
pairs = list(zip(model.parameters(), average.parameters(), strict=True))
optimizer = torch.optim.SGD(model.parameters(), 0.1)


def body(i):
    model(rows(4, i * 10 + rank).tensors[0]).square().mean().backward()
    fault(f"step {i}")


@torch.no_grad()
def update():
    optimizer.step()
    for weight, shadow in pairs:
        shadow.lerp_(weight, 0.1)


@torch.no_grad()
def on_commit(commit):
    backup = [weight.data for weight, _ in pairs]
    for weight, shadow in pairs:
        weight.data = shadow.data
    loss = model(rows(4, 99 + rank).tensors[0]).square().mean()
    fault(f"hook {commit.iteration}")
    dist.all_reduce(loss, dist.ReduceOp.AVG)
    for (weight, _), data in zip(pairs, backup, strict=True):
        weight.data = data


replica = driftsum.torch.Replica(
    model, optimizer, update=update, state=[average], on_commit=on_commit
)
replica.run(8, body)
replica.wait_for_all(30)
report(weights=digest(model.state_dict()))
