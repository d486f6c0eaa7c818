#!/usr/bin/env python3
"""A job resumes with the same model and `replica_size`, but its mesh is now (replicate, shard, tp),
not (replicate, tp, shard).
"""

import signal

from _support import CONTROL, Job, run, script, verdict

script("""
import sys, time
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module
import driftsum.torch

driftsum.torch.init_process_group(replica_size=4)
mesh = dist.init_device_mesh("cpu", (1, 2, 2), mesh_dim_names=("replicate", *sys.argv[1:]))
model = torch.nn.Linear(1, 4, bias=False)
model.weight.data[:, 0] = torch.arange(4.0)
fully_shard(
    parallelize_module(model, mesh["tp"], ColwiseParallel()), mesh=mesh["replicate", "shard"]
)

def body(i):
    time.sleep(0.05)
    model(torch.ones(1)).sum().backward()

on_commit = lambda _: print(f"committed {replica.iteration}")
replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=0), on_commit=on_commit
)
replica.run(40, body)
print("final", model.weight.full_tensor().flatten().tolist())
""")

(first := Job("-n 4 --restart", "tp", "shard", checkpoints="run1")).until("committed 10\n")
first.end(signal.SIGTERM)
job = run(
    "-n 4", *(("tp", "shard") if CONTROL else ("shard", "tp")), checkpoints="run1", timeout="30s"
)
due, got = "[0.0, 1.0, 2.0, 3.0]", job.find("final (.*)")[:1]
verdict(
    got not in ([due], []),
    f"the resumed weights are {got}, with exit code {job.end()}; due: {due}, or an error",
)
