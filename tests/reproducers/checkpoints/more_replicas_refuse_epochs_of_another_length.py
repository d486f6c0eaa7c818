#!/usr/bin/env python3
"""A script halves its learning rate after each epoch. It is pre-empted in epoch 3, and resumes on 4
replicas, not 2.

As usual, an epoch has `len(loader)` iterations, which depends on the number of replicas. The job
must go on from its checkpoint, and not be refused.
"""

import signal

from _support import CONTROL, HERE, Job, run, script, verdict

script("""
import time
import torch
from torch.utils.data import DataLoader, DistributedSampler
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model, data = torch.nn.Linear(4, 4), torch.randn(160, 4)
optimizer = torch.optim.SGD(model.parameters(), lr=0.16)
loader = DataLoader(data, batch_size=4, sampler=DistributedSampler(data))
batches = driftsum.torch.Batches(loader)

def body(i):
    time.sleep(0.05)
    model(batches[i]).pow(2).mean().backward()

def on_commit(commit):
    print(f"lr {optimizer.param_groups[0]['lr']} committed {replica.iteration}")

replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
for epoch in range(1, 7):
    replica.run(epoch * len(loader), body)
    optimizer.param_groups[0]["lr"] *= 0.5
""")

(first := Job("-n 2 --restart", checkpoints=HERE / "run1")).until("committed 43\n")
first.end(signal.SIGTERM)
rate, last = first.find(r"lr (\S+) committed (\d+)")[-1]
second = run(f"-n {2 if CONTROL else 4}", checkpoints=HERE / "run1")
resumed = second.find(r"lr (\S+) committed (\d+)")[:1]
verdict(
    [it for it, _ in resumed] != [rate] or second.end() != 0,
    f"it stopped after iteration {last} with lr {rate}, and went on with (lr, iteration) "
    f"{resumed}, exit code "
    f"{second.end()}; due: the checkpoint's lr, and 0",
)
