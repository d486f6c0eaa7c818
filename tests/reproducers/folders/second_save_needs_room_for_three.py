#!/usr/bin/env python3
"""A folder with room for 2.6 checkpoints holds an earlier run's save of 5 iterations.

A new run saves there after each iteration. With --control the earlier save has only 1 iteration.
"""

from _support import CONTROL, HERE, cannot_run, mount, own_mounts, run, script, verdict

own_mounts()
(disk := HERE / "disk").mkdir()
mount("-t", "tmpfs", "-o", "size=10600k", "none", disk)
script("""
import sys, torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1024, 1024, bias=False)
def on_commit(_):
    print("saved", replica.iteration, replica.save_checkpoint("disk/latest"))
optimizer = torch.optim.SGD(model.parameters(), lr=1)
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
replica.run(int(sys.argv[1]), lambda _: model(torch.ones(1024)).sum().backward())
""")
if run("-n 1", 1 if CONTROL else 5).process.returncode:
    cannot_run("the first run failed")
job = run("-n 1", 3)
saves, errors = job.find(r"saved (\d+) True"), job.find("No space left on device")[:1]
verdict(len(saves) != 3, f"saved {saves}, and exited with {job.process.returncode} {errors}")
