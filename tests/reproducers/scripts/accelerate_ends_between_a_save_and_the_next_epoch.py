#!/usr/bin/env python
"""An epoch ends by `break`, and saves. The job ends just then, and resumes inside it."""

import os

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    epochs = Job(launches=2).must_work().all("epoch")
    verdict(epochs != [0, 1, 2], f"the epochs of both launches: {epochs}")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
optimizer = torch.optim.SGD(model.parameters(), 0.1)
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
loader = _toy.loader(24 if CONTROL else 64, 0)
model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
accelerator.register_for_checkpointing(scheduler)
if os.environ["LAUNCH"] == "1":
    accelerator.load_state(OUT / "epoch-0")
for epoch in accelerator.epochs(3, loader):
    for x, y in loader:
        accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
        optimizer.step()
        optimizer.zero_grad()
        if not CONTROL and accelerator.sync_gradients and accelerator.global_step % 3 == 0:
            break
    scheduler.step()
    accelerator.save_state(OUT / f"epoch-{epoch}")
    report(epoch=epoch)
    if os.environ["LAUNCH"] == "0":
        break
accelerator.end_training()
