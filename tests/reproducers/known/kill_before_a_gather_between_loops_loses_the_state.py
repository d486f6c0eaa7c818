#!/usr/bin/env python3
"""A rank is killed while it evaluates between two loops, and the others then gather the results.

They have had no fault, and hold the only copies of the state, so the job must not lose it (P8,
P60). With --control they take a mean instead.
"""

from _job import CONTROL, Job, verdict

job = Job(
    f"""
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
for end in 10, 20:
    replica.run(end, lambda i: model(torch.ones(4)).sum().backward())
    if RANK == 1: die_once()
    if {CONTROL}: dist.all_reduce(torch.ones(1), dist.ReduceOp.AVG)
    else: dist.all_gather([torch.ones(1), torch.ones(1)], torch.ones(1))
say("FINISHED")
""",
    checkpoints="saved",
).start("fault")
job.until("KILLED", 120)
said = job.sees("FINISHED\n|state is lost", 180)
verdict(said[:1] != ["FINISHED\n"], f"after one kill the job said {said[:1]}; due: it finishes")
