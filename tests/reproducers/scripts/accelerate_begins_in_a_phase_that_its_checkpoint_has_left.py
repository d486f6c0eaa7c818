#!/usr/bin/env python
"""A script resumes in the second of three phases, from a checkpoint that it overwrites or deletes.

In the third phase a replacement, or a launch that resumes by itself, makes the same first call. It
must be the second phase there too. The control has no fault.
"""

import os
import shutil
import time

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    kill = {"launches": 2, "FAULT": "" if CONTROL else "kill 0 step 20 of launch 1"}
    stop = {"launches": 3, "FAULT": "" if CONTROL else "preempt 0 step 20 of launch 1"}
    jobs = [Job(launches=2), Job(**kill)]
    jobs += [Job(**stop, RESUMES=1, DELETES=it) for it in ("", "1")]
    ends = [(it.code, it.last("end")) for it in jobs]
    verdict(ends != [ends[0]] * 4 or ends[0][1][0] != 27, f"exit codes, steps and weights: {ends}")

if (launch := int(os.environ["LAUNCH"])) and os.getenv("RESUMES"):
    os.environ["DRIFTSUM_CHECKPOINTS"] = os.path.abspath("automatic")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(24, 0)
)
if launch:
    accelerator.load_state("last")
for phase in (1, 2) if launch else (0, 1):
    for _ in accelerator.epochs(2 + phase, loader):
        for x, _ in loader:
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            fault(f"step {accelerator.global_step} of launch {launch}")
            if launch == 1 and os.getenv("RESUMES") and accelerator.global_step >= 20:
                # The signal must arrive before the end.
                time.sleep(0 if CONTROL else 2)
        if not (launch and os.getenv("DELETES")):
            accelerator.save_state("last")
        elif accelerator.is_main_process:
            shutil.rmtree("last", ignore_errors=True)
        if (launch, phase) == (0, 1):
            break
report(end=[accelerator.global_step, digest(model.state_dict())])
