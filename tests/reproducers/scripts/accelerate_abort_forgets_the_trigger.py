#!/usr/bin/env python
"""`set_trigger()` asks to stop, and `check_trigger()` comes before the step, as the guide advises.

That clears the flag, and an abort doesn't put it back. So the job trains on to its end.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="" if CONTROL else "kill 1 step 2")
    steps = job.last("steps")
    verdict((job.code, steps) != (0, 3), f"exit code {job.code} after {steps} steps, for 3")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
optimizer = torch.optim.SGD(model.parameters(), 0.1)
model, optimizer, loader = accelerator.prepare(model, optimizer, _toy.loader(64, 0))
for _ in accelerator.epochs(1, loader):
    for x, y in loader:
        is_last = accelerator.check_trigger()
        accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
        fault(f"step {accelerator.global_step}")
        optimizer.step()
        optimizer.zero_grad()
        if accelerator.sync_gradients:
            if is_last:
                break
            if accelerator.global_step == 2:
                accelerator.set_trigger()
report(steps=accelerator.global_step)
