#!/usr/bin/env python3
"""A script shields one write from SIGTERM, and then puts the handler back that Python gave it.
Much later a scheduler signals the launcher and the ranks, as Slurm does.

The job must save. In the control the write has no shield.
"""

import os
import signal

from _support import CONTROL, HERE, Job, script, verdict, whole

script("""
import os, signal, sys, time
import numpy as np
import driftsum

def write_report(path):
    if is_shielded := sys.argv[1] == "shielded":
        before = signal.signal(signal.SIGTERM, signal.SIG_IGN)
    np.save(path, state)
    if is_shielded:
        signal.signal(signal.SIGTERM, before)

with driftsum.init() as comm:
    state = np.zeros(1)
    def update(): state[:] += 1
    def load(saved): state[:] = saved
    comm.share_state(lambda: state, load)
    print(f"pid {os.getpid()}")
    while comm.committed < 100_000:
        with comm.iteration(update) as it:
            time.sleep(0.02)
            comm.all_reduce(np.ones(1))
        if it.committed:
            print(f"committed {comm.committed}")
            if comm.committed == 5:
                write_report(f"report-{comm.rank}")
""")


def launch():
    how = "bare" if CONTROL else "shielded"
    return Job("-n 2 --restart-job", how, checkpoints=HERE / "run1", replica_size=1)


(first := launch()).until("committed 50\n")
for pid in (first.process.pid, *map(int, first.find(r"pid (\d+)\n"))):
    os.kill(pid, signal.SIGTERM)
code, saved = first.end(), whole(HERE / "run1", 1)
resumed = int(launch().until(r"committed (\d+)\n")[0]) - 1
verdict(
    resumed < first.committed(),
    f"the pre-empted job exited with {code} after {first.committed()} commits, the folder held "
    f"{saved}, and the next launch went on from {resumed}",
)
