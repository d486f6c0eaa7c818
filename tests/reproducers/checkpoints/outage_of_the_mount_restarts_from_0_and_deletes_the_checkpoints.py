#!/usr/bin/env python3
"""The shared file system is unmounted for a few seconds, a rank dies meanwhile, and it is mounted
again.
"""

import os
import signal
import subprocess
import time

from _support import (
    CONTROL,
    COUNTER,
    HERE,
    Job,
    cannot_run,
    kill_all,
    own_mounts,
    script,
    until,
    verdict,
    whole,
)

own_mounts()
script(COUNTER)
server, shared = HERE / "server", HERE / "shared"
server.mkdir(), shared.mkdir()


def mount():
    return subprocess.run(["mount", "--bind", server, shared], check=True)


mount()
job = Job(
    "-n 2 --restart-job", 10**6, replica_size=2, checkpoints=shared / "run1", checkpoint_every="1s"
)
saved = until(lambda: [it for it in whole(server / "run1", 2) if it > 500]) or cannot_run(
    "no checkpoint"
)
if not CONTROL:
    subprocess.run(["umount", "--lazy", shared], check=True)
os.kill(int(job.until(r"rank 1 pid (\d+)")[0]), signal.SIGKILL)
until(lambda: len(job.find("rank 1 pid")) > 1 or job.process.poll() is not None, 20)
if not CONTROL:
    mount()
time.sleep(4)
kill_all()

began, left = (
    [int(it) for it in job.find(r"rank 1 pid \d+ begins at (\d+)")[1:]],
    whole(server / "run1", 2),
)
verdict(
    0 in began or max(left, default=0) < saved[-1],
    f"with a checkpoint of {saved[-1]} iterations on the server, the job began again at {began}, "
    "and the server "
    f"now has {left}; due: no start from 0, and a checkpoint of {saved[-1]} or more",
)
