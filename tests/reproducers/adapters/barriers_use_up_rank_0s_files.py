#!/usr/bin/env python
"""A script calls `wait_for_everyone()` after each of 1500 shards that it prepares before training.

The limit on open files is the usual 1024. With `--control` there are 100 shards.
"""

import resource

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    job = Job()
    verdict(job.code, f"exit {job.code}. Out of files: {'Too many open files' in job.log}")

import _loop
import _toy

accelerator = _toy.accelerator()
for number in range(100 if CONTROL else 1500):
    (OUT / f"shard-{accelerator.process_index}").write_text(str(number))
    accelerator.wait_for_everyone()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))
for _ in accelerator.epochs(1, loader):
    for batch in loader:
        train(*batch)
report(steps=accelerator.global_step)
