#!/usr/bin/env python3
"""The mount is lost under `--restart`. save_checkpoint raises on rank 0, which is restarted.

Its next save must not be confirmed on the host's own disk. With --control the mount stays.
"""

import subprocess

from _support import CONTROL, HERE, Job, mount, own_mounts, script, until, verdict

own_mounts()
(server := HERE / "server").mkdir()
(shared := HERE / "shared").mkdir()
mount("--bind", server, shared)
script("""
import time, torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4, bias=False)
def on_commit(_):
    time.sleep(0.02)
    if replica.iteration % 50 == 0 and replica.save_checkpoint(f"shared/{replica.iteration}"):
        print("saved", replica.iteration, "whole")
optimizer = torch.optim.SGD(model.parameters(), lr=1)
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
replica.run(200, lambda _: model(torch.ones(4)).sum().backward())
""")
job = Job("-n 2 --restart")
job.until("saved 50 whole")
if not CONTROL:
    subprocess.run(["umount", "--lazy", shared], check=True)
until(lambda: job.process.poll() is not None, 100)
saved = job.find(r"saved (\d+) whole")
lost = [it for it in saved if not (server / it / ".metadata").exists()]
verdict(lost, f"confirmed {saved}, of which the server lacks {lost}. Code {job.process.poll()}")
