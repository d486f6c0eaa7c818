#!/usr/bin/env python3
"""The shared folder's mount hangs on one of three hosts, each a whole replica. The job trains on.

The other two can write, so checkpoints must go on. A pipe that only that host sees in place of the
folder's mark stands for the mount. In the control no mount hangs.

A write that stands still puts all saves off for 10 s, and the job makes some 400 iterations in that
time. So the verdict allows for one such pause, and nothing else may cause one. The folder and the
notes that each save leaves elsewhere are in memory, since a busy disk's sync can stand still for as
long. And iterations differ in length: the count picks the writer, so at a steady pace the hung
host's turn may come late, or never.
"""

import os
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
script(
    "import random\n" + COUNTER.replace("0.02", "random.Random(it.number).uniform(0.005, 0.035)")
)
(memory := HERE / "memory").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "none", memory], check=True)
folder, stand_in = memory / "run1", HERE / "stand-in"
settings = hosts(3) | dict(replica_size=1, checkpoints=folder, checkpoint_every="0.2s", patience=2)
settings |= dict(HOME=memory, TMPDIR=memory)
options = "--hostfile hosts --restart --host-index"
job = [Job(f"{options} {it}", 10**6, before=["unshare", "--mount"], **settings) for it in range(3)]
until(lambda: whole(folder, 1)) or cannot_run("no checkpoint")
os.mkfifo(stand_in)
there = ["nsenter", "--mount", "--target", str(job[2].process.pid)]
if not CONTROL:
    subprocess.run([*there, "mount", "--bind", stand_in, folder / ".driftsum"], check=True)
began = job[0].committed()
job[0].until(f"committed {began + 1200}\n", seconds=200)
saved = max(whole(folder, 1))
if saved >= began + 900 and not CONTROL and not job[2].find("checkpoint stands still"):
    cannot_run("no write has met the hung mount")
verdict(
    saved < began + 900,
    f"the mount failed at {began} iterations. The job has come to {job[0].committed()}, and its "
    f"newest checkpoint has {saved}; due: one for about every 10",
)
