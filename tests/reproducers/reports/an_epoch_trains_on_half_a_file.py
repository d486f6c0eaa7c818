#!/usr/bin/env python3
"""Rank 0 is killed as it writes an epoch's file, which all read after Accelerate's barrier."""

from pathlib import Path

from _job import CONTROL, PORT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job(PORT).must_work().last("weights")
    job = Job(PORT, FAULT="" if CONTROL else "kill 0 row 1 4")
    end = job.code, job.last("weights") == due, job.all("rows", 1)
    verdict(end[:2] != (0, True), f"exit, same weights, rank 1's rows: {end}")

import _toy
import lightning
import torch


def exchange(epoch, rank, barrier):
    if rank == 0:
        with open(f"rows{epoch}", "w", buffering=1) as file:
            for index in range(8):
                fault(f"row {epoch} {index}")
                print(index, file=file)
    barrier()
    report(rows=(rows := len(Path(f"rows{epoch}").read_text().split())))
    return rows / 8


lightning.seed_everything(0)
net, loader = _toy.net(), _toy.loader(32, 0)
accelerator = _toy.accelerator()
model, optimizer, loader = accelerator.prepare(net, torch.optim.SGD(net.parameters(), 0.1), loader)
for epoch in accelerator.epochs(3, loader):
    scale = exchange(epoch, accelerator.process_index, accelerator.wait_for_everyone)
    for x, y in loader:
        optimizer.zero_grad()
        accelerator.backward(scale * torch.nn.functional.cross_entropy(model(x), y))
        optimizer.step()
report(weights=digest(net.state_dict()))
