#!/usr/bin/env python
"""Rank 0 is killed in the best epoch's evaluation, whose step can't be made again.

That is so with `max_missing`, and if the epoch has ended by `break`. The save that follows is under
`if accelerator.is_main_process`, and nobody makes it. The control has no kill.
"""

import os
from pathlib import Path

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    kill = {"FAULT": "" if CONTROL else "kill 0 evaluation 2"}
    jobs = Job(BREAKS=1, **kill), Job(ranks=3, DRIFTSUM_MAX_MISSING=1, DRIFTSUM_PATIENCE=60, **kill)
    saved = [it.must_work().last("saved", 1) for it in jobs]
    verdict(saved != [2, 2], f"best.pt is of the epochs {saved}, for 2")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 0)
)
for epoch in accelerator.epochs(4, loader):
    for x, _ in loader:
        accelerator.backward(model(x).square().mean())
        optimizer.step()
        optimizer.zero_grad()
        if os.getenv("BREAKS") and accelerator.sync_gradients and accelerator.global_step % 3 == 0:
            break
    accelerator.evaluate(lambda: fault(f"evaluation {epoch}"))  # noqa: B023
    if epoch <= 2 and accelerator.is_main_process:
        accelerator.save({"epoch": epoch, "model": model.state_dict()}, Path("best.pt"))
accelerator.wait_for_everyone()
report(saved=torch.load("best.pt")["epoch"])
