#!/usr/bin/env python
"""A second `Replica`'s `update` moves the first one's model, as a mean teacher's.

By the contract that model is state. But a step that is made again, after a kill in `on_commit`,
moves it twice. The control kills in the body.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    if (due := Job()).was_refused:
        verdict(False, "the healthy run is refused")
    got = Job(FAULT=f"kill 1 {'step' if CONTROL else 'hook'} 3")
    ends = [(it.code, it.last("weights")) for it in (due.must_work(), got)]
    verdict(ends[0] != ends[1], f"exit code and weights: {ends[1]} for {ends[0]}")

import torch
import torch.distributed as dist
from _toy import net, rows

import driftsum.torch

rank = driftsum.torch.init_process_group(replica_size=1).rank
torch.manual_seed(0)
teacher, student = net(), net()
first = driftsum.torch.Replica(teacher, torch.optim.SGD(teacher.parameters(), 0.1))
first.run(3, lambda i: teacher(rows(4, i * 10 + rank).tensors[0]).square().mean().backward())
optimizer = torch.optim.SGD(student.parameters(), 0.1)


def body(i):
    x = rows(4, i * 10 + rank).tensors[0]
    with torch.no_grad():
        target = teacher(x)
    (student(x) - target).square().mean().backward()
    fault(f"step {i}")


@torch.no_grad()
def update():
    optimizer.step()
    for old, new in zip(teacher.parameters(), student.parameters(), strict=True):
        old.lerp_(new, 0.1)


def on_commit(commit):
    fault(f"hook {commit.iteration}")
    dist.all_reduce(torch.ones(1), dist.ReduceOp.AVG)


replica = driftsum.torch.Replica(student, optimizer, update=update, on_commit=on_commit)
replica.run(8, body)
replica.wait_for_all(30)
report(weights=digest(student.state_dict()))
