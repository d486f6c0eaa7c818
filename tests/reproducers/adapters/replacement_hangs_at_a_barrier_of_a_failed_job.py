#!/usr/bin/env python
"""Rank 1 is killed before a barrier of the set-up, where rank 0 then raises and exits.

The job must end, with any code. But rank 1's replacement waits there for rank 0 until `timeout`,
and the launcher with it. With `--control` the script has no barrier.
"""

from _job import CONTROL, ROLE, Job, fault, verdict

if not ROLE:
    job = Job(FAULT="kill 1 set-up", limit=45)
    verdict(job.code == "no end", f"exit: {job.code}")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))
fault("set-up")
if not CONTROL:
    accelerator.wait_for_everyone()
for _ in accelerator.epochs(2, loader):
    for batch in loader:
        train(*batch)
