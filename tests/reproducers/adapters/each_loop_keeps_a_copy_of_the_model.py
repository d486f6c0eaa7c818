#!/usr/bin/env python
"""A script trains a model of 36 MiB in 16 rounds, each a call of `epochs`.

Its memory must not grow by a model with each. With `--control` they are epochs of one call.
"""

from pathlib import Path

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    sizes = Job().must_work().all("mib")
    verdict(sizes[-1] - sizes[3] > 8 * 36, f"MiB after each round: {sizes}")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = torch.nn.Linear(8, 1 << 20)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
model, optimizer, loader = accelerator.prepare(model, optimizer, _toy.loader(8, 0))
for count in [16] if CONTROL else [1] * 16:
    for _ in accelerator.epochs(count, loader):
        for x, _ in loader:
            accelerator.backward(model(x).mean())
            optimizer.step()
            optimizer.zero_grad()
        report(mib=int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) >> 10)
