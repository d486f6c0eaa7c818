#!/usr/bin/env python
"""After a bad epoch a script leaves the loop, loads its last checkpoint, and calls `epochs` again.

That must begin "where `load_state` has put" it. With `--control` no epoch is bad.
"""

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    job = Job().must_work()
    verdict(job.last("steps") != 12, f"{job.last('steps')} steps for 12, epochs {job.all('epoch')}")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))


def succeeds(bad_epoch):
    for epoch in accelerator.epochs(4, loader):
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
