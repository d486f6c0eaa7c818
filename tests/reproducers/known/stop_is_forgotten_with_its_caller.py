#!/usr/bin/env python3
"""Rank 0 calls `stop()` in `on_commit`, and is then killed. With `max_missing` at 0, the job trains
on past that point. P107, P114.
"""

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    START
    + """
def on_commit(_):
    if RANK == 0 and replica.iteration == 10:  # Its evaluation has got worse.
        replica.stop()
        die_once()
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
replica.run(40, backward)
say("ENDS AT", replica.iteration)
"""
).start(*["fault"] * (not CONTROL))
codes, ends = job.wait(), job.until(r"ENDS AT (\d+)", 1)
verdict(
    set(ends) != {"10"},
    f"the job ended with {codes} after {ends} iterations; due: 10, as in an undisturbed run",
)
