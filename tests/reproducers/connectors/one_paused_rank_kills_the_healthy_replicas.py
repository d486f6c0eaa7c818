#!/usr/bin/env python3
"""N1. TorchTitan, two replicas of two ranks. One rank is stopped for 25 s, and then woken.

The guide asks for a patience above the time for compiling, and TorchTitan's train timeout is 100 s.
Both are scaled down here, to 20 s and 10 s. The healthy replica must keep the state.
With --beyond-the-limit, patience is the default and max_missing is 0, so the job must wait.
With --unscaled, the train timeout is TorchTitan's own. The control pauses for 3 s.
"""

import sys
import time

from _titan import CONTROL, Job, end, new_folder, wake

is_beyond, scale = "--beyond-the-limit" in sys.argv, 10 if "--unscaled" in sys.argv else 1
job = Job(
    new_folder(),
    4,
    steps=7,
    faults=[[3, "backward", 6, "SIGSTOP"]],
    env={} if is_beyond else {"DRIFTSUM_PATIENCE": f"{20 * scale}s"},
    replicas={"replica_size": 2} | ({"max_missing": 0} if is_beyond else {}),
    edit=f"config.comm.train_timeout_seconds = {10 * scale}",
)
pid = job.until("fault")["pid"]
time.sleep(3 if CONTROL else 10 * scale + 15)
wake(pid)
code = job.wait(100)
steps = [it["step"] for it in job.events("trained", rank=0)]
starts = len(job.events("built", rank=0))
end(
    int(steps != list(range(1, 8)) or code != 0),
    f"rank 0 of the healthy replica was started {starts} times and trained steps {steps}, exit "
    f"{code}; due: once, 1 to 7, 0",
)
