#!/usr/bin/env python
"""Before each epoch a rank copies its data to a scratch file. A replay leaves those copies out.

So it trains on the first epoch's data. That takes `load_checkpoint` and no fault, or one kill in a
sharded replica. The control removes the scratch file before each copy.
"""

import os
import shutil
from pathlib import Path

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    cases = {
        "resumed": ({}, {"launches": 2, "STOP": 1}),
        "sharded": ({"ranks": 4}, {"FAULT": "kill 1 step 7"}),
    }
    ends = {}
    for name, (common, more) in cases.items():
        due, got = Job(**common).must_work(), Job(**common, **more)
        ends[name] = [(it.code, it.last("weights")) for it in (got, due)]
    verdict(any(got != due for got, due in ends.values()), f"exit and weights, got and due: {ends}")

import torch
from _toy import net, rows
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import driftsum.torch

is_sharded = os.environ["WORLD_SIZE"] == "4"
rank = driftsum.torch.init_process_group(replica_size=1 + is_sharded).rank
torch.manual_seed(0)
model = net()
if is_sharded:
    fully_shard(model, mesh=init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard")))
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
for epoch in range(4):
    torch.save(rows(12, epoch * 10 + rank).tensors[0], f"data-{epoch}-{rank}")


def body(i):
    model(data[i % 3 * 4 :][:4]).square().mean().backward()
    fault(f"step {i}")


def on_commit(commit):
    if os.environ.get("STOP") and commit.iteration == 6:
        replica.save_checkpoint("checkpoint")
        replica.stop()


replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
if os.path.exists("checkpoint"):
    replica.load_checkpoint("checkpoint")
for epoch in range(4):
    if CONTROL:
        Path(f"scratch-{rank}").unlink(missing_ok=True)
    data = torch.load(shutil.copy(f"data-{epoch}-{rank}", f"scratch-{rank}"))
    replica.run(3 * epoch + 3, body)
    if replica.iteration < 3 * epoch + 3:
        break
replica.wait_for_all(30)
state = model.state_dict()
report(weights=digest({name: it.full_tensor() if is_sharded else it for name, it in state.items()}))
