#!/usr/bin/env python3
"""A script answers SIGTERM with `replica.stop()`. The job's checkpoint takes the loop for ended, so
the requeued job never trains. P180, P190.
"""

import signal

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    START
    + """
told = []
if "handler" in sys.argv: signal.signal(signal.SIGTERM, lambda *_: told.append(1))
def on_commit(_):
    say("COMMITTED", replica.iteration)
    if told: replica.stop()
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
replica.run(60, lambda i: (backward(i), time.sleep(0.1)))
if not told: say("SAVES THE FINAL MODEL AT", replica.iteration)
"""
)
job.env["DRIFTSUM_CHECKPOINTS"], arguments = str(job.folder / "saved"), ["handler"] * (not CONTROL)
job.start(*arguments).until("COMMITTED 15")
job.launchers[0].send_signal(signal.SIGTERM)
job.wait(60)
codes, ends = job.start(*arguments).wait(), job.until(r"FINAL MODEL AT (\d+)", 1)
verdict(
    set(ends) != {"60"}, f"the requeued job ended with {codes} after {ends} iterations; due: 60"
)
