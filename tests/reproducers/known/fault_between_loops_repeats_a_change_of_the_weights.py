#!/usr/bin/env python3
"""The script doubles its weights after each `Replica`. A kill then fails a broadcast among two of
three ranks, or all. The job must double them once, and finish (P8, P60).

A rank that goes on waits in a barrier for the one that has failed, which must not wait for it in
turn. With --control no rank is killed.
"""

from _job import CONTROL, Job, verdict

SCRIPT = """
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
group = dist.new_group(RANKS)
model = torch.nn.Linear(1, 1, bias=False)
model.weight.data.fill_(0)
for stage in range(3):
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
    replica.run(10, lambda i: (-model(torch.ones(1)).sum()).backward())
    model.weight.data *= 2
    if RANK == 2 and stage == STAGE: die_once()
    if RANK in RANKS: dist.broadcast(torch.ones(1), 2, group)
    dist.barrier()
say("FINISHED", model.weight.item())
"""
said = []
for ranks, stage in ([0, 1, 2], 0), ([0, 2], 0), ([0, 1, 2], 1):
    job = Job(f"RANKS, STAGE = {ranks}, {stage}{SCRIPT}", ranks=3).start(*["fault"] * (not CONTROL))
    job.wait(150)
    said += job.find(r"FINISHED (\S+)")
verdict(said != ["140.0"] * 9, f"the ranks of three jobs ended with {said}; due: 140.0 in all nine")
