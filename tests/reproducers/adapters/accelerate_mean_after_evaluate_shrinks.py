#!/usr/bin/env python
"""`accelerator.evaluate(sum_of_losses) / len(loader)` is too small by the number of ranks.

With `--control` the division is inside the function.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    job = Job().must_work()
    got, due = job.last("mean"), job.last("due")
    verdict(abs(got - due) > 1e-4, f"a mean loss of {got:.4f} for {due:.4f}")

import _loop
import _toy
import torch
from torch.nn.functional import cross_entropy

accelerator = _toy.accelerator()
model, train, loader, held = _loop.prepare(accelerator, _toy.loader(24, 0), _toy.loader(32, 1))


@torch.no_grad()
def total():
    return sum(accelerator.reduce(cross_entropy(model(x), y), "mean").item() for x, y in held)


for _ in accelerator.epochs(1, loader):
    for batch in loader:
        train(*batch)
    if CONTROL:
        report(mean=accelerator.evaluate(lambda: total() / len(held)))
    else:
        report(mean=accelerator.evaluate(total) / len(held))
x, y = _toy.rows(32, 1).tensors
report(due=cross_entropy(accelerator.unwrap_model(model)(x), y).item())
