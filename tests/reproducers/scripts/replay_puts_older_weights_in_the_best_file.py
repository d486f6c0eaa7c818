#!/usr/bin/env python
"""Rank 0's replacement replays an early save of `best.pt`, and not the later one.

With `hook` the later one was in `on_commit`. With `large` it followed a loop whose state the job no
longer keeps, so the file ends with the untrained weights. The control kills rank 1.
"""

import os

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    ends = {}
    for case in ("hook", "large"):
        got = Job(CASE=case, FAULT=f"kill {int(CONTROL)} step 10").must_work()
        ends[case] = got.last("file"), got.all("best")[0]
    verdict(any(got != due for got, due in ends.values()), f"best.pt, got and due: {ends}")

import torch
from _toy import net, rows

import driftsum.torch

case = os.environ["CASE"]
rank = driftsum.torch.init_process_group(replica_size=1).rank
torch.manual_seed(0)
model = net()
if case == "large":
    model.register_buffer("table", torch.zeros(33 << 20), persistent=False)
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)


def body(i):
    model(rows(4, i * 10 + rank).tensors[0]).square().mean().backward()
    fault(f"step {i}")


def save_if_best(best):
    """`best` stands for the iterations at which an evaluation has improved."""
    if rank == 0 and replica.iteration in best:
        torch.save(model.state_dict(), "best.pt")
        if replica.iteration == max(best) > 3:
            report(best=digest(model.state_dict()))


on_commit = (lambda _: save_if_best([5])) if case == "hook" else None
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
save_if_best([0])
for epoch in range(4):
    replica.run(3 * epoch + 3, body)
    save_if_best([3] if case == "hook" else [3, 6])
replica.wait_for_all(30)
if rank == 0:
    report(file=digest(torch.load("best.pt")))
