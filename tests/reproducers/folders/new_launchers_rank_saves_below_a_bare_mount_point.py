#!/usr/bin/env python3
"""The mount is lost, and the launcher of rank 0 is killed and started again.

The new rank's saves must not be confirmed on the host's own disk. With --control the mount stays.
"""

import signal
import subprocess

from _support import CONTROL, HERE, Job, hosts, mount, own_mounts, script, verdict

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
    try:
        if replica.iteration % 20 == 0 and replica.save_checkpoint(f"shared/{replica.iteration}"):
            print("saved", replica.iteration, "whole")
    except OSError as error:
        print("refused", error)
optimizer = torch.optim.SGD(model.parameters(), lr=1)
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
replica.run(10**9, lambda _: model(torch.ones(4)).sum().backward())
""")
launch, options = hosts(2), "-n 1 --restart --hostfile hosts --host-index"
first, second = (Job(f"{options} {host}", **launch) for host in range(2))
first.until("saved 20 whole")
first.end(signal.SIGKILL)
if not CONTROL:
    subprocess.run(["umount", "--lazy", shared], check=True)
job = Job(f"{options} 0", **launch)
job.until(r"saved \d+ whole|refused .*mounted", seconds=120)
saved = job.find(r"saved (\d+) whole")
lost = [it for it in saved if not (server / it / ".metadata").exists()]
verdict(lost, f"the new rank confirmed {saved}, of which the server lacks {lost}")
