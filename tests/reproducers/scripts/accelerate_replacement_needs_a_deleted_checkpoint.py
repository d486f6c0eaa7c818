#!/usr/bin/env python
"""A script resumes in its second phase from a named checkpoint, and keeps only its newest one.

A replacement then can't read which phase its call is, and takes it for the first. It runs the
script's last lines with the checkpoint's weights, and never joins. The control keeps them all.
"""

import os
import shutil
import signal
from pathlib import Path

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(launches=2, FAULT="kill 0 step 14 of launch 1")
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
if first := int(os.environ["LAUNCH"]):
    accelerator.load_state("checkpoint-1-0")
for phase in range(first, 2):
    for epoch in accelerator.epochs(2 + phase, loaders[phase]):
        for x, _ in loaders[phase]:
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            fault(f"step {accelerator.global_step} of launch {first}")
        accelerator.save_state(f"checkpoint-{phase}-{epoch}")
        if accelerator.is_main_process and not CONTROL:
            for old in sorted(Path().glob("checkpoint-?-?"))[:-1]:
                shutil.rmtree(old)
        if (first, phase) == (0, 1):
            break
if first:
    report(steps=accelerator.global_step)
    if accelerator.global_step != 15:
        # The other rank would wait for `timeout`.
        os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
