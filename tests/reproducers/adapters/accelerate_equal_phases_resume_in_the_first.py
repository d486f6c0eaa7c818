#!/usr/bin/env python
"""A script of two phases, of 2 epochs each, resumes in the second by making both calls again.

With `phase=` it must end after as many steps as the first run. Without, it may instead be refused
before it trains. With `--control` the phases have 1 and 3 epochs.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    due, got = Job(launches=2, NUMBERED=1).must_work().all("steps")
    job = Job(launches=2)
    is_refused = job.was_refused and "may be phase" in job.log and "1" not in job.all("launch")
    is_refused = is_refused and not CONTROL and job.all("steps") == [due]
    is_right = is_refused or job.all("steps") == [due, due]
    verdict(got != due or not is_right, f"{got} and {job.all('steps')[1:]} steps for {due}")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))
if os.environ["LAUNCH"] == "1":
    accelerator.load_state(OUT / "0-9")
for phase, count in enumerate((1, 3) if CONTROL else (2, 2)):
    for _ in accelerator.epochs(count, loader, phase=phase if os.getenv("NUMBERED") else None):
        report(launch=os.environ["LAUNCH"])
        for batch in loader:
            train(*batch)
        accelerator.save_state(OUT / f"{os.environ['LAUNCH']}-{accelerator.global_step}")
report(steps=accelerator.global_step)
