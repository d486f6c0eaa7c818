#!/usr/bin/env python
"""Each epoch begins by setting its learning rate, and what is frozen, from its number. No fault.

After `load_checkpoint`, the third epoch goes on with the first epoch's rate and frozen layer.
With `--control` the checkpoint is from the first epoch.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, digest, report, verdict

if not ROLE:
    due, got = Job(launches=2).must_work().all("end")
    verdict(due != got, f"last rate, whether the layer trained, and weights: {got} for {due}")

import torch
from _toy import net, rows

import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model, used = net(), []
optimizer = torch.optim.SGD(model.parameters(), 0.1)


def body(i):
    used[:] = optimizer.param_groups[0]["lr"], model[0].weight.requires_grad
    model(rows(4, i).tensors[0]).square().mean().backward()


def on_commit(_):
    if replica.iteration == (1 if CONTROL else 9):
        replica.save_checkpoint(OUT / "saved")


replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
if os.environ["LAUNCH"] == "1":
    replica.load_checkpoint(OUT / "saved")
for epoch in range(3):
    optimizer.param_groups[0]["lr"] = 0.1 / 10**epoch
    model[0].requires_grad_(epoch > 0)
    replica.run(4 * (epoch + 1), body)
report(end=[*used, digest(model.state_dict())])
