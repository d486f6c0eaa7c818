#!/usr/bin/env python3
"""A sharded job starts from the folder `latest` of a job that is still training, as for a branch or
an evaluation.

One of its ranks comes to `load_checkpoint` 3 s after the other, and a save is published in between.
"""

from _support import CONTROL, Job, kill_all, run, script, verdict

script("""
import sys, time
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
import driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=2)
model = torch.nn.Linear(1, 2, bias=False)
torch.nn.init.zeros_(model.weight)
fully_shard(model, mesh=dist.init_device_mesh("cpu", (1, 2), mesh_dim_names=("replicate", "shard")))
optimizer = torch.optim.SGD(model.parameters(), lr=1)
body = lambda i: model(-torch.ones(1)).sum().backward()  # Each weight counts the updates.

if sys.argv[1] == "writer":
    def on_commit(commit):
        if replica.iteration % 10 == 0:
            replica.save_checkpoint("latest")
            print("saved")
            time.sleep(2)
    (replica := driftsum.torch.Replica(model, optimizer, on_commit=on_commit)).run(10**6, body)
else:
    def on_commit(commit):
        print(
            f"trained iteration {commit.iteration} to weights {model.weight.full_tensor().flatten().tolist()}"
        )
        commits.append(commit)
        if len(commits) == 5:
            replica.stop()
    replica, commits = driftsum.torch.Replica(model, optimizer, on_commit=on_commit), []
    time.sleep(3 * comm.rank)
    replica.load_checkpoint("latest")
    replica.run(10**6, body)
    replica.wait_for_all(seconds=5)
""")  # noqa: E501

Job("-n 2", "writer").until("saved", 2)
if CONTROL:
    kill_all()
job = run("-n 2", "reader", timeout="20s")
mixed = [it for it in job.find(r"weights \[(\S+), (\S+)\]") if it[0] != it[1]]
verdict(
    mixed,
    f"{len(mixed) // 2} iterations committed on shards with different counts of updates "
    f"{mixed[-1:]}, exit code "
    f"{job.end()}; due: all shards from one checkpoint, or an error",
)
