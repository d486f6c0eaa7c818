#!/usr/bin/env python
"""Epochs end by `break` after 3 steps, and then save. A resume goes back into the finished epoch.

It trains on there, steps the scheduler again, and overwrites that epoch's checkpoint. No fault.
With `--control` the loader has just 3 batches, and there is no `break`.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, digest, report, verdict

if not ROLE:
    job = Job(launches=2).must_work()
    due, got = job.all("end")
    verdict(due != got, f"steps, rate and weights: {got} for {due}. Epochs: {job.all('epoch')}")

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
report(end=[accelerator.global_step, scheduler.get_last_lr(), digest(model.state_dict())])
