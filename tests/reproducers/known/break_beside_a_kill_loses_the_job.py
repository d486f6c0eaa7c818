#!/usr/bin/env python3
"""All ranks `break` at a fixed iteration, in which one is killed. `max_missing` covers it, but the
survivors fail. P8, P114.
"""

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    START
    + """
replica = driftsum.torch.Replica(model, optimizer)
for i in replica.iterations(40):
    loss = backward(i)
    if i == int(sys.argv[1]) and RANK == 2: time.sleep(0.5), die_once()
    dist.all_reduce(loss, dist.ReduceOp.AVG)
    if i == 10: break
replica.wait_for_all(seconds=1)
say("SAVES THE FINAL MODEL")
""",
    ranks=3,
    flags=[],
    max_missing=1,
    timeout="20s",
).start("9" if CONTROL else "10", "fault")
job.wait()
job.until("KILLED", 1)
saved = len(job.find("SAVES THE FINAL MODEL\n"))
verdict(
    saved != 2,
    f"{saved} survivors came to save the model, and {len(job.find('ConfigError:'))} got "
    "ConfigError; due: 2 and 0",
)
