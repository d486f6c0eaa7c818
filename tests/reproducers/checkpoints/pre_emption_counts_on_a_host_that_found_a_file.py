#!/usr/bin/env python3
"""Each of two hosts has a whole replica. The folder is read-only on one, whose saves have failed.
That host is slow to copy its state. So when both try again, it finds the other's file.

The job is pre-empted, and the healthy host gets its SIGTERM first. It must save, since the other
can't (P190). In the control the other host gets the signal first.
"""

import signal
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
script(COUNTER.replace("lambda: state", "lambda: time.sleep(comm.rank) or state"))
folder = HERE / "run1"
settings = hosts(2) | dict(replica_size=1, checkpoints=folder, checkpoint_every="4s")
options = "--hostfile hosts --restart --host-index"
job = [Job(f"{options} {it}", 10**6, before=["unshare", "--mount"], **settings) for it in range(2)]
until(lambda: whole(folder, 1)) or cannot_run("no checkpoint")
there = ["nsenter", "--mount", "--target", str(job[1].process.pid)]
subprocess.run([*there, "mount", "-o", "bind,ro", folder, folder], check=True)
job[1].until("failed to save")
job[0].until(f"committed {job[0].committed() + 20}\n")
first, second = reversed(job) if CONTROL else job
first.end(signal.SIGTERM)
second.process.terminate()
failures = len(second.find("failed to save"))
until(lambda: second.process.poll() is not None or second.find("failed to save")[failures + 1 :])
saved, last = max(whole(folder, 1)), job[0].committed()
verdict(saved < last, f"the healthy host has left after {last} commits, and the folder has {saved}")
