#!/usr/bin/env python3
"""A job that saves itself notes SIGTERM, and trains on a little, as resizing.md allows. Each now
takes `patience`, not 0.1 s.
"""

import itertools
import signal

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    START
    + """
signal.signal(signal.SIGTERM, lambda *_: say("TOLD"))
def on_commit(_):
    if RANK == 0: say("COMMITTED", replica.iteration, time.monotonic())
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
replica.run(16, lambda i: (backward(i), time.sleep(0.1)))
"""
)
job.env["DRIFTSUM_CHECKPOINTS"] = str(job.folder / "saved")
job.start().until("COMMITTED 10 ")
if not CONTROL:
    job.launchers[0].send_signal(signal.SIGTERM)
job.wait(100)
times = [float(it) for it in job.find(r"COMMITTED 1\d (\S+)")]
gaps = [round(later - it, 1) for it, later in itertools.pairwise(times)]
verdict(
    sum(it > 5 for it in gaps) > 1,
    f"the iterations after the signal took {gaps} s; due: little more than 0.1 s each",
)
