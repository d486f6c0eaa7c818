#!/usr/bin/env python3
"""A host is paused just after its rank has voted, and the job finishes without it. Once awake, it
waits for ever. P6, P51, P61. With --folder the job has a folder of checkpoints.
"""

import signal
import sys
import time

from _job import CONTROL, Job, cannot_run, verdict

job = Job(
    """
import driftsum, numpy as np
comm, state = driftsum.init(), np.zeros(1)
comm.share_state(lambda: state, lambda it: np.copyto(state, it))
while comm.committed < 20:
    with comm.iteration(lambda: np.add(state, 1, out=state)) as it:
        comm.all_reduce(np.ones(4, "f4"))
        if it.number == 10 and once(f"at-10-{RANK}"):
            say("VOTING") if RANK == 2 else time.sleep(1.5)
say("FINISHED")
""",
    hosts=3,
    ranks=1,
    replica_size=1,
    max_missing=1,
    timeout="10s",
    patience="3s",
    **{"checkpoints": "saved"} if "--folder" in sys.argv else {},
).start()
job.until("VOTING")
time.sleep(0.4)
if not CONTROL:
    job.signal(2, signal.SIGSTOP)
if job.wait(80, hosts=[0, 1]) != [0, 0]:
    cannot_run("the other hosts did not finish", job.log)
time.sleep(5)
job.signal(2, signal.SIGCONT)
began = time.monotonic()
(code,) = job.wait(70, hosts=[2])
verdict(
    code is None,
    f"{time.monotonic() - began:.0f} s after it woke, the host's launcher "
    f"{'still ran' if code is None else f'had ended with {code}'}; due: an end soon after "
    "`timeout`, 10 s",
)
