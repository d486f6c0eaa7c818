#!/usr/bin/env python3
"""A passing fault of the data's disk kills one rank, and makes the other raise. The replacement
takes that for a `break`. P114.
"""

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    START
    + """
replica = driftsum.torch.Replica(model, optimizer)
for i in replica.iterations(40):
    if i == 10 and RANK == 0: die_once()
    if i == 10 and RANK == 1 and "raises" in sys.argv and once("raised"):
        raise OSError("the data can't be read")
    backward(i)
say("SAVES THE FINAL MODEL AT", replica.iteration)
""",
    flags=["--restart-job"],
    timeout="30s",
).start("fault", *["raises"] * (not CONTROL))
codes, ends = job.wait(120), job.find(r"FINAL MODEL AT (\d+)")
verdict(
    set(ends) - {"40"},
    f"ranks went on to save the final model after {ends} iterations, and the launcher ended with "
    f"{codes}; due: only after 40",
)
