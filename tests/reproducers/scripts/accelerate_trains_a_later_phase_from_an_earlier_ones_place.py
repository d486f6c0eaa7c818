#!/usr/bin/env python
"""A script with two phases leaves out those that its own checkpoint has behind it.

`DRIFTSUM_CHECKPOINTS` has an older one, of the first phase. The job resumes from that, but with the
second phase's loader and count. The control has no such folder.
"""

import os
import signal
import time
from pathlib import Path

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    saves = {} if CONTROL else {"DRIFTSUM_CHECKPOINTS": Path(f"saves-{os.getpid()}").resolve()}
    due, got = Job().must_work(), Job(launches=3, FAULT="preempt 0 step 2", **saves)
    ends = [(it.code, it.last("steps"), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, steps and weights: {ends[1]} for {ends[0]}")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, *loaders = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(24, 0), _toy.loader(24, 1)
)
first, launch = 0, os.environ["LAUNCH"]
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
            if launch == "0" and os.environ.get("FAULT") and accelerator.global_step > 2:
                # The signal must arrive within the first phase.
                time.sleep(1)
            if launch == "1" and accelerator.global_step == 13:
                os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
                signal.pause()
        accelerator.save_state(f"checkpoint-{phase}-{epoch}")
report(steps=accelerator.global_step, weights=digest(model.state_dict()))
