#!/usr/bin/env python
"""After each epoch a script saves a checkpoint, and rank 0 then removes all others.

In a replay the save writes nothing, but the removal runs. So one kill leaves no checkpoint at all.
The control kills rank 1.
"""

import shutil
from pathlib import Path

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    found = Job(FAULT=f"kill {int(CONTROL)} step 7").must_work().last("found")
    verdict("checkpoint-1" not in found, f"in the third epoch the folder has {found}")

import torch
from _toy import net, rows

import driftsum.torch

rank = driftsum.torch.init_process_group(replica_size=1).rank
model = net()


def body(i):
    model(rows(4, i * 10 + rank).tensors[0]).square().mean().backward()
    fault(f"step {i}")
    if i == 8:
        report(found=[it.name for it in Path().glob("checkpoint-?")])


replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
for epoch in range(3):
    replica.run(3 * epoch + 3, body)
    replica.save_checkpoint(newest := Path(f"checkpoint-{epoch}"))
    if rank == 0:
        for old in set(Path().glob("checkpoint-?")) - {newest}:
            shutil.rmtree(old)
replica.wait_for_all(30)
