#!/usr/bin/env python3
"""One block of 4 KiB in a `save_checkpoint`'s file reads as zeros, as after a bad disk or copy."""

from _support import CONTROL, HERE, run, script, verdict

script("""
import sys
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(512, 512)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
if sys.argv[1] == "save":
    replica.run(3, lambda i: model(torch.ones(512)).sum().backward())
    replica.save_checkpoint("saved")
else:
    replica.load_checkpoint("saved")
print("total", model.weight.double().sum().item())
""")

due = run("-n 1", "save").until("total (.*)")
file = max((HERE / "saved").rglob("*"), key=lambda it: it.stat().st_size)
if not CONTROL:
    with file.open("r+b") as damaged:
        damaged.seek(64 * 4096)
        damaged.write(bytes(4096))
got = (job := run("-n 1", "load")).find("total (.*)")
verdict(
    got not in (due, []),
    f"the loaded weights sum to {got}, with exit code {job.end()}; due: {due}, or an error",
)
