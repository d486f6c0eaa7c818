#!/usr/bin/env python
"""A script numbers its phases, and leaves out those whose last epoch has a checkpoint.

Rank 0 is killed between the first phase's last save and a barrier. The others go back a step there,
so each replacement is refused for leaving the phase out. The control kills an epoch earlier.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT=f"kill 0 saved {1 if CONTROL else 2}")
    end = job.code, job.last("steps")
    verdict(end != (0, 12), f"exit code and steps: {end} for (0, 12)")

import _toy
import torch

import driftsum

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(24, 0)
)
if done := len(list(Path().glob("checkpoint-?"))):
    accelerator.load_state(f"checkpoint-{done}")
try:
    for phase in range(done // 2, 2):
        for epoch in accelerator.epochs(2, loader, phase=phase):
            for x, _ in loader:
                accelerator.backward(model(x).square().mean())
                optimizer.step()
                optimizer.zero_grad()
            accelerator.save_state(f"checkpoint-{2 * phase + epoch + 1}")
            fault(f"saved {2 * phase + epoch + 1}")
            accelerator.wait_for_everyone()
except driftsum.ConfigError:
    # Every later replacement would be refused too.
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
    raise
report(steps=accelerator.global_step)
