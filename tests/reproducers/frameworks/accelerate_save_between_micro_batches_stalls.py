#!/usr/bin/env python
"""All ranks call `accelerator.save` every second step, also between a step's micro-batches.

With `max_missing`, rank 0 is killed. The rank that stands in for it waits for an answer from the
others, which wait for its vote. The control saves only `if accelerator.sync_gradients`.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(ranks=3, limit=35, DRIFTSUM_MAX_MISSING=1, FAULT="kill 0 step 1")
    end = job.code, job.last("steps", 1)
    verdict(end != (0, 6), f"exit code and steps: {end} for (0, 6)")

import _toy
import torch

accelerator = _toy.accelerator(gradient_accumulation_steps=2)
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 0)
)
for _ in accelerator.epochs(3, loader):
    for x, _ in loader:
        with accelerator.accumulate(model):
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
        fault(f"step {accelerator.global_step}")
        if accelerator.global_step % 2 == 0 and (accelerator.sync_gradients or not CONTROL):
            accelerator.save(model.state_dict(), "last.pt")
report(steps=accelerator.global_step)
