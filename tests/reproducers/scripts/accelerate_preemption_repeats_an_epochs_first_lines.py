#!/usr/bin/env python
"""Each epoch begins by resetting the optimizer's momentum, and the job is pre-empted in mid-epoch.

It resumes from `DRIFTSUM_CHECKPOINTS`, and resets the loaded momentum again, in silence.
"""

import os
import time

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    trigger = {} if CONTROL else {"launches": 2, "FAULT": "preempt 0 step 9"}
    got = Job(DRIFTSUM_CHECKPOINTS="saved", **trigger)
    ends = [(it.code, it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and weights: {ends[1]} for {ends[0]}")

import _toy
import torch

accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
model, optimizer, loader = accelerator.prepare(model, optimizer, _toy.loader(64, 0))
for _ in accelerator.epochs(2, loader):
    optimizer.state.clear()
    for x, y in loader:
        fault(f"step {accelerator.global_step}")
        if os.environ["LAUNCH"] == "0" and (OUT / "struck0").exists():
            time.sleep(1)  # So that the notice comes within this epoch.
        accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
        optimizer.step()
        optimizer.zero_grad()
report(weights=digest(model.state_dict()))
