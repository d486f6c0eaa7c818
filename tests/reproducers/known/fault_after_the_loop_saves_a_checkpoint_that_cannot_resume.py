#!/usr/bin/env python3
"""The script prints its last loss after its loop. A kill then fails a gather, and the job starts
again from its folder. It must finish, as it does from any checkpoint of the loop's middle (P8).

With --control no rank is killed.
"""

from _job import CONTROL, Job, verdict

SCRIPT = """
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
model.weight.data.fill_(0)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
for i in replica.iterations(8):
    loss = -model(torch.ones(1)).sum()
    loss.backward()
    if i < 4: time.sleep(1)
say("the last loss was", loss.item())
if RANK == 1: die_once()
dist.all_gather([torch.ones(1), torch.ones(1)], torch.ones(1))
say("FINISHED", model.weight.item())
"""
job = Job(SCRIPT, flags=["--restart-job"], checkpoints="saved", checkpoint_every="2s")
job.start(*["fault"] * (not CONTROL))
said = job.sees("FINISHED 8.0|NameError.*", 150)
verdict(said[:1] != ["FINISHED 8.0"], f"the job said {said[:1]}; due: FINISHED 8.0")
