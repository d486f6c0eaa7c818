#!/usr/bin/env python3
"""N3. TorchTitan, two replicas. The first one's host gets EIO whenever it writes a checkpoint.

It dies of that, so it is a lost writer, and the healthy replica must write. The control's writer is
killed at the same places instead.
"""

from _titan import CONTROL, Job, end, new_folder

faults = [[0, "write", step, "SIGKILL" if CONTROL else "EIO"] for step in (2, 4, 6)]
job = Job(
    new_folder(),
    2,
    steps=7,
    checkpointer={"interval": 2},
    faults=faults,
    replicas={"replica_size": 1, "max_missing": 0},
)  # So that it is back before the next is due.
job.until("trained", seconds=150, step=7)
whole = [it for it in job.checkpoints() if it < 7]
code = job.wait(20)
end(
    int(whole != [2, 4, 6]),
    f"at step 7 the whole checkpoints were {whole}, exit {code}; due: [2, 4, 6]",
)
