#!/usr/bin/env python
"""A signal's handler saves, and the signal comes between the commit and the optimizer's step.

The save must not have the next batch with the old weights. With `--control` it comes afterwards.
"""

import os
import signal

from _job import CONTROL, OUT, ROLE, Job, digest, report, verdict

if not ROLE:
    due, got = Job(launches=2).must_work().all("weights")
    verdict(due != got, f"the resumed run's weights: {got} for {due}")

import _toy
import torch


def announce(*_):
    if os.environ["LAUNCH"] == "0" and accelerator.global_step == 3:
        signal.raise_signal(signal.SIGUSR1)


accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
optimizer = torch.optim.SGD(model.parameters(), 0.1)
if not CONTROL:
    optimizer.register_step_pre_hook(announce)
model, optimizer, loader = accelerator.prepare(model, optimizer, _toy.loader(64, 0))
signal.signal(signal.SIGUSR1, lambda *_: accelerator.save_state(OUT / "saved"))
if os.environ["LAUNCH"] == "1":
    accelerator.load_state(OUT / "saved")
for _ in accelerator.epochs(1, loader):
    for x, y in loader:
        accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
        optimizer.step()
        optimizer.zero_grad()
        if CONTROL:
            announce()
report(weights=digest(model.state_dict()))
