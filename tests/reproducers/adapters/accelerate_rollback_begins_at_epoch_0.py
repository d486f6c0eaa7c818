#!/usr/bin/env python
"""After a bad epoch a script leaves the loop, loads its last checkpoint, and calls `epochs` again.

That must begin "where `load_state` has put" it. Without `phase=` it may instead be refused before
it trains. With `--control` no epoch is bad.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    steps, job = Job(NUMBERED=1).must_work().last("steps"), Job()
    is_refused = job.was_refused and "may be phase" in job.log and job.all("epoch") == [0, 1, 2]
    is_refused = is_refused and not CONTROL
    is_right = is_refused or (job.code, job.last("steps")) == (0, 12)
    verdict(steps != 12 or not is_right, f"{steps} and {job.last('steps')} steps for 12")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))


def succeeds(bad_epoch):
    for epoch in accelerator.epochs(4, loader, phase=0 if os.getenv("NUMBERED") else None):
        for batch in loader:
            train(*batch)
        report(epoch=epoch)
        if epoch == bad_epoch:
            return False
        accelerator.save_state(OUT / "last")
    return True


if not succeeds(None if CONTROL else 2):
    accelerator.load_state(OUT / "last")
    succeeds(None)
report(steps=accelerator.global_step)
