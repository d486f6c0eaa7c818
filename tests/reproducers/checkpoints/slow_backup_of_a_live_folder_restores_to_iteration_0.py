#!/usr/bin/env python3
"""`tar` backs a sharded job's live folder up, and takes longer than two intervals. The backup is
restored, and lacks files.
"""

import subprocess

from _support import CONTROL, COUNTER, HERE, Job, kill_all, script, until, verdict

script(COUNTER)
settings = dict(replica_size=2, checkpoint_every="1s", FLOATS=100_000, timeout="20s")
Job("-n 2", 10**6, checkpoints=HERE / "run1", **settings).until("committed 200\n")
if CONTROL:
    kill_all()
subprocess.run("tar -c --sort=name -C run1 . | (sleep 5; cat >backup.tar)", shell=True, cwd=HERE)
kill_all()
subprocess.run(
    "rm -r run1 && mkdir run1 && tar -xf backup.tar -C run1", shell=True, cwd=HERE, check=True
)
files = [f"{it.parent.name[:19]}/{it.name}" for it in (HERE / "run1").glob("*/*")]
job = Job("-n 2", 10**6, checkpoints=HERE / "run1", **settings)
until(lambda: job.find("begins at") or job.process.poll() is not None)
began = job.find(r"begins at (\d+)")[:1]
verdict(
    began == ["0"],
    f"from a restored folder with {files} the job begins at {began}; due: a checkpoint or an "
    "error, never 0",
)
