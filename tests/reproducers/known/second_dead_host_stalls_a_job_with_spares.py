#!/usr/bin/env python3
"""A plain job of four hosts has two spares. Two hosts fall silent, one long after the other. The
second is never replaced. P98, P99.
"""

import signal
import time

from _job import CONTROL, Job, verdict

job = Job(
    """
import driftsum, numpy as np
comm = driftsum.init()
for step in range(10**6):
    comm.all_reduce(np.ones(4, "f4")), time.sleep(0.05)
    if step == 40 and RANK == 0: say("SUMS IN RUN", os.environ["DRIFTSUM_RUN"])
""",
    hosts=6,
    ranks=1,
    flags=["--restart-job", "--spares", "2", "--host-timeout", "3s"],
    replacements="off",
    patience="2s",
    timeout="30s",
).start()
job.until("SUMS IN RUN 0")
job.signal(1, signal.SIGSTOP)
job.until("SUMS IN RUN 1")
if CONTROL:
    job.signal(1, signal.SIGCONT)
    time.sleep(5)
job.signal(2, signal.SIGSTOP)
again = job.sees("SUMS IN RUN [2-9]", 100)
verdict(
    not again,
    f"after the second loss the job {'summed again' if again else 'stood still for 100 s'}, with "
    f"launchers {job.wait(0)}; due: the free spare takes over",
)
