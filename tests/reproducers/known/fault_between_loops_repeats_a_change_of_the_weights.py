#!/usr/bin/env python3
"""The script doubles its weights between loops. A kill then fails a broadcast in which two of three
ranks take part, or all. The job must double them once, and finish (P8, P60).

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
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
for end in 10, 20:
    replica.run(end, lambda i: (-model(torch.ones(1)).sum()).backward())
    model.weight.data *= 2
    if RANK == 2: die_once()
    if RANK in RANKS: dist.broadcast(torch.ones(1), 2, group)
    dist.barrier()
say("FINISHED", model.weight.item())
"""
said = []
for ranks in [0, 1, 2], [0, 2]:
    job = Job(f"RANKS = {ranks}{SCRIPT}", ranks=3).start(*["fault"] * (not CONTROL))
    job.wait(150)
    said += job.find(r"FINISHED (\S+)")
verdict(said != ["60.0"] * 6, f"the ranks of two jobs ended with {said}; due: six times 60.0")
