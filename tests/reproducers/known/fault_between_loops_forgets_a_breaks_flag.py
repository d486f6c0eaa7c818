#!/usr/bin/env python3
"""A body sets a flag and takes a `break`, before any call. A kill then fails a gather after that
loop. The ranks that start again must set that flag too, and not train on (replica.md, "What a
replacement replays").

With --control no rank is killed. With --restart-job the whole job starts again.
"""

import sys

from _job import CONTROL, Job, verdict

SCRIPT = """
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
model.weight.data.fill_(0)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
has_converged = False
for i in replica.iterations(20):
    if model.weight.item() >= 8:
        has_converged = True
        break
    (-model(torch.ones(1)).sum()).backward()
    time.sleep(0.5)
dist.barrier()
if RANK == 1: die_once()
dist.all_gather([torch.ones(1), torch.ones(1)], torch.ones(1))
if not has_converged:
    replica.run(30, lambda i: (-model(torch.ones(1)).sum()).backward())
say("FINISHED", has_converged, model.weight.item())
"""
flags = ["--restart-job" if "--restart-job" in sys.argv else "--restart"]
job = Job(SCRIPT, flags=flags, checkpoints="saved", checkpoint_every="1s")
codes = job.start(*["fault"] * (not CONTROL)).wait(150)
said = job.find(r"FINISHED (\S+ \S+)")
verdict(
    said != ["True 8.0"] * 2, f"the job ended with {codes} and said {said}; due: True 8.0 twice"
)
