#!/usr/bin/env python
"""Two phases have the same count and loader. A replacement leaves the first out, without `phase=`.

It takes the second for the first, and comes to the script's end with the first one's weights. The
control numbers the calls.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    steps = Job(FAULT="kill 0 step 11").all("steps")
    verdict(steps != [12], f"steps at rank 0's end: {steps} for [12]")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(24, 0)
)
first = 0
if saved := sorted(Path().glob("checkpoint-?-?")):
    accelerator.load_state(saved[-1])
    first = int(saved[-1].name.split("-")[1])
for phase in range(first, 2):
    for epoch in accelerator.epochs(2, loader, phase=phase if CONTROL else None):
        for x, _ in loader:
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            fault(f"step {accelerator.global_step}")
        accelerator.save_state(f"checkpoint-{phase}-{epoch}")
report(steps=accelerator.global_step)
if accelerator.global_step != 12:
    # The other rank would wait for `timeout`.
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
