#!/usr/bin/env python3
"""A shell script starts each rank. A scheduler signals all processes while the ranks compute, and
comes to the launcher a moment after the others.

The job must save. In the control the script ends with `exec`.
"""

import os
import signal

from _support import CONTROL, HERE, Job, cannot_run, script, until, verdict, whole

script("""
import os, time
import numpy as np
import driftsum

with driftsum.init() as comm:
    state = np.zeros(1)
    def update(): state[:] += 1
    def load(saved): state[:] = saved
    comm.share_state(lambda: state, load)
    while comm.committed < 100_000:
        with comm.iteration(update) as it:
            if it.number == 40:
                print(f"group {os.getpgrp()} computes")
            while it.number == 40 and not os.path.exists("computed"):
                time.sleep(0.02)
            comm.all_reduce(np.ones(1))
        if it.committed: print(f"committed {comm.committed}")
""")
script("exec python train.py\n" if CONTROL else "python train.py\nexit $?\n", "train.sh")
script("import os; os.execvp('bash', ['bash', 'train.sh'])", "bash.py")

job = Job("-n 2 --restart-job", script="bash.py", checkpoints=HERE / "run1", replica_size=1)
for group in job.until(r"group (\d+) computes", 2):
    os.killpg(int(group), signal.SIGTERM)
until(lambda: len(job.find("died of SIGTERM")) == 2, 0.3)
job.process.send_signal(signal.SIGTERM)
until(lambda: job.process.poll() is not None, 2)
(HERE / "computed").touch()
if job.end() != 143:
    cannot_run("the job was not pre-empted")
saved = whole(HERE / "run1", 1)
verdict(
    max(saved, default=0) < job.committed(),
    f"the job was pre-empted after {job.committed()} commits, and its folder held {saved}",
)
