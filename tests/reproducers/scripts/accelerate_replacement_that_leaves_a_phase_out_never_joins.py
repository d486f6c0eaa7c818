#!/usr/bin/env python
"""A script with two phases leaves out those that its newest checkpoint has behind it.

So does its replacement, which then takes the second phase for the first. It comes to the script's
end with the first phase's weights, and fails. The control kills in the first phase.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT=f"kill 0 step {5 if CONTROL else 11}")
    end = job.code, job.all("steps")
    verdict(end != (0, [15]), f"exit code, and steps at rank 0's end: {end} for (0, [15])")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, *loaders = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(24, 0), _toy.loader(24, 1)
)
first = 0
if saved := sorted(Path().glob("checkpoint-*-?")):
    accelerator.load_state(saved[-1])
    first = int(saved[-1].name.split("-")[1])
for phase in range(first, 2):
    for epoch in accelerator.epochs(2 + phase, loaders[phase]):
        for x, _ in loaders[phase]:
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            fault(f"step {accelerator.global_step}")
        accelerator.save_state(f"checkpoint-{phase}-{epoch}")
report(steps=accelerator.global_step)
if accelerator.global_step != 15:
    # The other rank would wait for `timeout`.
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
