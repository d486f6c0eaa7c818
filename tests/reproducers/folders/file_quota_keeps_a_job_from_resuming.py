#!/usr/bin/env python3
"""The folder's disk takes no new file, as when a quota is used up. The job is launched again.

With --control the disk has room.
"""

import contextlib

from _support import CONTROL, COUNTER, HERE, mount, own_mounts, run, script, verdict, whole

own_mounts()
(disk := HERE / "disk").mkdir()
mount("-t", "tmpfs", "-o", "size=4m,nr_inodes=64", "none", disk)
script(COUNTER)
folder = disk / "run"
run("-n 1", 60, checkpoints=folder, checkpoint_every="300ms", replica_size=1)
saved = whole(folder, 1)[-1]
with contextlib.suppress(OSError):
    for number in range(0 if CONTROL else 64):
        (disk / f"other-{number}").touch()
job = run("-n 1", saved + 5, checkpoints=folder, replica_size=1)
began = job.find(r"begins at (\d+)")
verdict(began != [str(saved)], f"saved {saved}, began at {began} {job.find('ConfigError.*')}")
