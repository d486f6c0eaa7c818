#!/usr/bin/env python3
"""A reader holds a shared lock on `.driftsum-lock`. One rank is then killed.

Each replacement is told that another job has the folder, so the job stalls. With --control the
reader takes no lock.
"""

import fcntl
import os
import signal
from pathlib import Path

from _common import IS_CONTROL, end, until
from _hosts import Hosts

with Hosts(1, "-n 2 --restart --max-restarts 2", checkpoints="checkpoints", patience=1) as job:
    job.launch(0)
    assert job.trains(60, 5), "the job did not start"
    with open("checkpoints/.driftsum-lock") as file:
        if not IS_CONTROL:
            fcntl.lockf(file, fcntl.LOCK_SH)
        os.kill(int(max(Path().glob("notes.*")).suffix[1:]), signal.SIGKILL)
        goal = job.notes("count")[-1]["count"] + 10
        until(lambda: job.trains(0.5, goal) or "others go on" in Path("log0").read_text(), 60)
    count = job.notes("count")[-1]["count"]
refusals = Path("log0").read_text().count("another job is using it")
end(count >= goal, f"{refusals} replacements were refused, and the job is at iteration {count}")
