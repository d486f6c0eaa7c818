#!/usr/bin/env python3
"""A rank dies, and its replacement can't start. In a `for` loop, the survivor's check fails on a
stand-in.

It waits `timeout` for another replica to take its state, and then fails. It has the only copy, so
it must first save that in the job's folder (P60). With --control no `max_missing` covers the rank.
"""

from _job import CONTROL, Job, verdict

job = Job(
    """
if os.path.exists("killed"): time.sleep(600)
import torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.001))
for i in replica.iterations(20):
    replica.present
    if i == 5: once(f"begun{RANK}")
    if i == 5 and RANK == 1:
        while not os.path.exists("begun0"): time.sleep(0.01)
        die_once()
    model(torch.ones(4)).square().mean().backward()
    assert model.weight.grad.norm() > 0, "the gradient has vanished"
""",
    checkpoints="saved",
    timeout="15s",
    max_missing=0 if CONTROL else 1,
).start("fault")
job.until("KILLED", 120)
job.until("rank 0 failed", 120)
saved = [it.parent.name for it in job.folder.glob("saved/iteration-*/whole")]
verdict(not saved, f"the last replica has failed after 5 iterations, and the folder has {saved}")
