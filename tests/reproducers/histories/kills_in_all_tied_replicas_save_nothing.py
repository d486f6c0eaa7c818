#!/usr/bin/env python3
"""With Gloo inside, a rank of each replica is killed at the same time. Every shard has a live copy.

All ranks have to start again, so they must first save in the job's folder, which has no checkpoint
yet. In the control only one rank is killed.
"""

import os
import signal
import time

from _gloo import next_commit, training
from _hosts import IS_CONTROL, end, until

with training(checkpoints="run1") as job:
    before = job.commits()[-1]["number"]
    pids = [int((job.folder / f"pid{it}").read_text()) for it in ([0] if IS_CONTROL else [0, 4])]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, number)
    assert until(lambda: "died of SIGKILL" in job.log(0), 120), "no rank was killed"
    after = next_commit(job, time.time() + 1)
end(after is not None and after >= before, f"commit {after} followed commit {before}")
