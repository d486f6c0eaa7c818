#!/usr/bin/env python3
"""`driftsum status` names a hung rank, stops naming it once it is dropped, and names it again a
`patience` later. P83, P112.
"""

import time

from _job import CONTROL, Job, verdict

job = Job(
    """
import driftsum, numpy as np
comm, state = driftsum.init(), np.zeros(1)
comm.share_state(lambda: state, lambda it: np.copyto(state, it))
while True:
    if comm.committed == 10 and RANK == 2: say("HANGS"), time.sleep(1000)
    with comm.iteration(lambda: None):
        comm.barrier(), time.sleep(0.02)
""",
    hosts=3,
    ranks=1,
    replica_size=1,
    max_missing=0 if CONTROL else 1,
    patience="5s",
).start()
job.until("HANGS")
began, answers = time.monotonic(), []
time.sleep(6.5)
while time.monotonic() - began < 14:
    answers.append(
        (
            round(time.monotonic() - began, 1),
            "hung ranks" in job.command("status", f"127.0.0.1:{job.ports[0]}").stdout,
        )
    )
    time.sleep(0.3)
unnamed = [at for at, is_named in answers if not is_named]
verdict(
    unnamed,
    f"{len(unnamed)} of {len(answers)} answers named no hung rank, at "
    f"{unnamed[:1] + unnamed[-1:]} s; due: named from `patience`, 5 s, on",
)
