#!/usr/bin/env python3
"""A launch is paused, a second of its name takes the folder and saves, and the first wakes.

The second then loses its rank, and must restart. With --control the first stays paused.
"""

import os
import signal

from _support import CONTROL, COUNTER, HERE, Job, script, until, verdict, whole

# As long as importing PyTorch takes.
script("import time; time.sleep(2)" + COUNTER)
folder = HERE / "run"
settings = {"replica_size": 1, "checkpoints": folder, "checkpoint_every": "300ms", "job": "run1"}
first = Job("-n 1", 10**9, **settings)
old = int(first.until(r"pid (\d+) ")[0])
until(lambda: whole(folder, 1))
os.kill(old, signal.SIGSTOP)
second = Job("-n 1 --restart-job", 10**9, patience=3, **settings)
new = int(second.until(r"pid (\d+) ")[0])
until(lambda: list(folder.glob("*-g2-*/whole")))
if not CONTROL:
    os.kill(old, signal.SIGCONT)
    count = first.committed()
    until(lambda: first.committed() > count + 100)
os.kill(new, signal.SIGKILL)
outcome = second.until("begins at|ConfigError.*\n", count=2)[1].strip()
failure = first.find("failed to save.*")[-1:]
verdict(outcome != "begins at", f"the second: {outcome}. The first: {failure}")
