#!/usr/bin/env python
"""A script of two phases, of 2 epochs each, resumes in the second by making both calls again.

It must end after as many steps as the first run. With `--control` the phases have 1 and 3 epochs.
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
if os.environ["LAUNCH"] == "1":
    accelerator.load_state(OUT / "0-9")
for count in (1, 3) if CONTROL else (2, 2):
    for _ in accelerator.epochs(count, loader):
        for batch in loader:
            train(*batch)
        accelerator.save_state(OUT / f"{os.environ['LAUNCH']}-{accelerator.global_step}")
report(steps=accelerator.global_step)
