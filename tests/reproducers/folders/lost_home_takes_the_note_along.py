#!/usr/bin/env python3
"""The home and the folder are on one shared mount, which is away as the job is launched again.

With --control the home is on the host's own disk.
"""

import subprocess

from _support import CONTROL, HERE, Job, mount, own_mounts, train_and_save, verdict, whole

own_mounts()
(server := HERE / "server" / "user").mkdir(parents=True)
(shared := HERE / "shared").mkdir()
mount("--bind", server.parent, shared)
folder = shared / "user" / "run"
settings = {"replica_size": 1, "HOME": HERE if CONTROL else shared / "user"}
train_and_save(folder, **settings)
saved = whole(folder, 1)[-1]
subprocess.run(["umount", "--lazy", shared], check=True)
job = Job("-n 1", 10**9, checkpoints=folder, checkpoint_every="300ms", **settings)
job.until("waits for the folder|begins at")
mount("--bind", server.parent, shared)
began = int(job.until(r"begins at (\d+)\n")[0])
failure = job.until("failed to save.*")[0] if began < saved else ""
verdict(began < saved, f"{saved} iterations were saved, and the job began at {began}. {failure}")
