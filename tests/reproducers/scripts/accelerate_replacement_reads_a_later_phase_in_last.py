#!/usr/bin/env python
"""A script of three phases resumes in the second from "last", and goes on saving there.

A replacement in the third finds that phase in "last", and takes its own first call for it. The job
then trains a phase too many. The control numbers the calls.
"""

import os
import sys

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(launches=2, limit=60, FAULT="kill 0 step 18")
    end = job.code, job.all("steps", None)
    verdict(end != (0, [26, 26]), f"exit code and steps: {end} for (0, [26, 26])")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, *loaders = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), *(_toy.loader(it, it) for it in (24, 32, 40))
)
if first := int(os.environ["LAUNCH"]):
    accelerator.load_state("last")
for phase in range(first, 3):
    numbered = {"phase": phase} if CONTROL else {}
    for _ in accelerator.epochs(1 + phase, loaders[phase], **numbered):
        for x, _ in loaders[phase]:
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            fault(f"step {accelerator.global_step}")
        accelerator.save_state("last")
        if (first, phase) == (0, 1):
            sys.exit()
report(steps=accelerator.global_step)
