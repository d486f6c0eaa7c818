#!/usr/bin/env python3
"""A rank is killed before a gather that follows a loop of the script's second `Replica`.

The other has had no fault, and holds the only copy, so the job must not lose it (P8, P60). With
--control both train one model.
"""

from _job import CONTROL, Job, verdict

job = Job(
    f"""
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
models = [torch.nn.Linear(4, 4)] * 2 if {CONTROL} else [torch.nn.Linear(4, 4) for _ in range(2)]
for model in models:
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    replica.run(10, lambda i: model(torch.ones(4)).sum().backward())
if RANK == 1: die_once()
dist.all_gather([torch.ones(1), torch.ones(1)], torch.ones(1))
say("FINISHED")
""",
    checkpoints="saved",
).start("fault")
job.until("KILLED", 120)
said = job.sees("FINISHED\n|state is lost", 180)
verdict(said[:1] != ["FINISHED\n"], f"after one kill the job said {said[:1]}; due: it finishes")
