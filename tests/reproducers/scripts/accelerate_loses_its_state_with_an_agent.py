#!/usr/bin/env python
"""A loop gathers its loss after each step, to print it. The agent dies there, and no rank does.

Every rank leaves so that the step can be made again, and none is left to take the state. The
control kills the agent before the step.
"""

import contextlib
import os
import signal
from pathlib import Path

from _job import CONTROL, OUT, ROLE, Job, digest, report, verdict

if not ROLE:
    ends = [(it.code, it.last("weights")) for it in (Job().must_work(), Job(STRIKE=1))]
    verdict(ends[0] != ends[1], f"exit code and weights: {ends[1]} for {ends[0]}")

import _toy
import torch


def kill_the_agent_once():
    if not (os.environ.get("STRIKE") and accelerator.is_main_process) or Path("struck").exists():
        return
    Path("struck").touch()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            parent = (process / "stat").read_text().rpartition(")")[2].split()[1]
            is_ours = parent == (OUT / "launcher").read_text()
            if is_ours and b"agent" in (process / "cmdline").read_bytes().split(b"\0"):
                os.kill(int(process.name), signal.SIGKILL)


accelerator = _toy.accelerator()
torch.manual_seed(0)
model = _toy.net()
model, optimizer, loader = accelerator.prepare(
    model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(32, 0)
)
for _ in accelerator.epochs(2, loader):
    for x, _ in loader:
        if CONTROL and accelerator.global_step == 5:
            kill_the_agent_once()
        accelerator.backward(loss := model(x).square().mean())
        optimizer.step()
        optimizer.zero_grad()
        if accelerator.sync_gradients:
            if not CONTROL and accelerator.global_step == 6:
                kill_the_agent_once()
            accelerator.print(accelerator.gather(loss.detach()))
report(weights=digest(model.state_dict()))
