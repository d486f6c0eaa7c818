#!/usr/bin/env python
"""A script gathers its loss before the step, as the guide advises, and evaluates in a plain loop.

The healthy job ends in its second epoch, with a `ConfigError` about counting rows twice.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    job = Job(flags=("--restart", "--max-restarts=1"))
    errors = [it for it in job.log.splitlines() if "Error" in it]
    sizes = job.all("gathered")
    verdict((job.code, sizes) != (0, [2] * 8), f"exit {job.code} after {sizes}: {errors[-1:]}")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader, held_out = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(32, 0), _toy.loader(16, 1)
)
for _ in accelerator.epochs(2, loader):
    for x, y in loader:
        loss = torch.nn.functional.cross_entropy(model(x), y)
        report(gathered=len(accelerator.gather(loss.detach())))
        accelerator.backward(loss)
        optimizer.step()
        optimizer.zero_grad()
    for x, _ in () if CONTROL else held_out:
        with torch.no_grad():
            accelerator.gather_for_metrics(model(x))
