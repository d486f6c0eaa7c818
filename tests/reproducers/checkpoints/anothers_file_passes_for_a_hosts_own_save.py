#!/usr/bin/env python3
"""Each of two hosts has a whole replica. The folder is read-only on one, whose save has failed. The
job saves again on both. That host comes second, and takes the other's file for its own success.

The healthy host then gets SIGTERM. It must save, since the other can't (P190). In the control the
read-only host comes first, and so fails again.
"""

import signal
import subprocess

from _support import CONTROL, HERE, Job, hosts, own_mounts, script, until, verdict, whole

own_mounts()
script(f"""
import glob, os, time
import driftsum

def wait_for(pattern):
    while not (glob.glob(pattern) or os.path.exists("leaves")): time.sleep(0.01)

def save():
    if os.path.exists(f"saved{{comm.rank}}") and comm.rank == 1:
        if not {CONTROL}: wait_for(f"run1/iteration-{{comm.committed:09}}-*/shard-0-of-1")
        print("saves again")
    elif os.path.exists("saved1") and {CONTROL}:
        wait_for("failed twice")
    if not os.access("run1", os.W_OK): open(f"saved{{comm.rank}}", "w").close()
    return 0

with driftsum.init() as comm:
    comm.share_state(save, lambda _: None)
    while True:
        with comm.iteration(lambda: None) as it:
            time.sleep(0.02)
            comm.barrier()
        if it.committed: print(f"committed {{comm.committed}}")
""")
folder = HERE / "run1"
settings = hosts(2) | dict(replica_size=1, checkpoints=folder, checkpoint_every="3s")
options = "--hostfile hosts --restart --host-index"
job = [Job(f"{options} {it}", before=["unshare", "--mount"], **settings) for it in range(2)]
job[1].until("committed 1\n")
there = ["nsenter", "--mount", "--target", str(job[1].process.pid)]
subprocess.run([*there, "mount", "-o", "bind,ro", folder, folder], check=True)
job[1].until("saves again")
job[1].until("failed to save", 1 + CONTROL)
(HERE / "failed twice").touch()
job[0].until(f"committed {job[0].committed() + 10}\n")
(HERE / "leaves").touch()
job[0].end(signal.SIGTERM)
job[1].process.terminate()
failures = len(job[1].find("failed to save"))
until(lambda: job[1].process.poll() is not None or job[1].find("failed to save")[failures:])
saved, last = max(whole(folder, 1)), job[0].committed()
verdict(saved < last, f"the healthy host has left after {last} commits, and the folder has {saved}")
