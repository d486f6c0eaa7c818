#!/usr/bin/env python3
"""Every rank's body sets a flag and calls `stop()`. A kill then fails a gather after that loop, and
the whole job starts again. It must come to that flag again, and not train on.

With --control no rank is killed.
"""

from _job import CONTROL, Job, verdict

SCRIPT = """
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
model.weight.data.fill_(0)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
has_converged = False
for i in replica.iterations(20):
    if model.weight.item() >= 7:
        has_converged = True
        replica.stop()
    (-model(torch.ones(1)).sum()).backward()
    time.sleep(0.5)
dist.barrier()
if RANK == 1: die_once()
dist.all_gather([torch.ones(1), torch.ones(1)], torch.ones(1))
if not has_converged:
    replica.run(30, lambda i: (-model(torch.ones(1)).sum()).backward())
say("FINISHED", has_converged, model.weight.item())
"""
job = Job(SCRIPT, flags=["--restart-job"], checkpoints="saved", checkpoint_every="1s")
codes = job.start(*["fault"] * (not CONTROL)).wait(150)
said = job.find(r"FINISHED (\S+ \S+)")
verdict(
    said != ["True 8.0"] * 2, f"the job ended with {codes} and said {said}; due: True 8.0 twice"
)
