#!/usr/bin/env python3
"""Each of two hosts has a whole replica of two shards. The folder turns read-only on one.

The other could write whole checkpoints, but the replicas share the shards out. So each checkpoint
lacks a file. In the control the folder stays as it is.
"""

import subprocess

from _support import (
    CONTROL,
    COUNTER,
    HERE,
    Job,
    cannot_run,
    hosts,
    own_mounts,
    script,
    until,
    verdict,
    whole,
)

own_mounts()
script(COUNTER)
folder = HERE / "run1"
settings = hosts(2) | dict(replica_size=2, checkpoints=folder, checkpoint_every="0.2s")
options = "-n 2 --hostfile hosts --restart --host-index"
job = [Job(f"{options} {it}", 10**6, before=["unshare", "--mount"], **settings) for it in range(2)]
until(lambda: whole(folder, 2)) or cannot_run("no checkpoint")
there = ["nsenter", "--mount", "--target", str(job[1].process.pid)]
subprocess.run(
    [*there, "mount", "-o", "bind" if CONTROL else "bind,ro", folder, folder], check=True
)
began = job[0].committed()
job[0].until(f"committed {began + 600}\n", seconds=200)
saved = max(whole(folder, 2))
verdict(
    saved < began + 300,
    f"the folder failed at {began} iterations. The job has come to {job[0].committed()}, with "
    f"{len(job[1].find('failed to save'))} failed saves, and its newest checkpoint has {saved}",
)
