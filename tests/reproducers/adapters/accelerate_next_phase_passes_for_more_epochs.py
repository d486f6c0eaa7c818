#!/usr/bin/env python
"""A script resumes from the end of its first phase, and leaves that call out, without `phase=`.

The second has data of the same length, and so passes for the first with more epochs. The control
numbers the calls.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    due, got = Job(launches=2).must_work().all("steps")
    verdict(got != due, f"{got} steps for {due}")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))
if first := int(os.environ["LAUNCH"]):
    accelerator.load_state(OUT / "after-0")
for phase in range(first, 2):
    for _ in accelerator.epochs(2 + phase, loader, phase=phase if CONTROL else None):
        for batch in loader:
            train(*batch)
    accelerator.save_state(OUT / f"after-{phase}")
report(steps=accelerator.global_step)
