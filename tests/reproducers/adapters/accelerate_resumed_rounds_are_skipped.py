#!/usr/bin/env python
"""A script trains in rounds, each a call of `epochs`, and keeps the round in its checkpoint.

Resumed at round 2 of 5, it must end as the first run did. Without `phase=` it may instead be
refused before it trains. With `--control` it resumes at round 0.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, digest, report, verdict

if not ROLE:
    ends, job = Job(launches=2, NUMBERED=1).must_work().all("end"), Job(launches=2)
    is_refused = job.was_refused and "may be phase" in job.log and "1" not in job.all("launch")
    is_refused = is_refused and not CONTROL and job.all("end") == ends[:1]
    is_right = is_refused or (job.code, job.all("end")) == (0, ends)
    verdict(ends[1:] != ends[:1] or not is_right, f"ends {ends}, and unnumbered {job.all('end')}")

import _loop
import _toy


class Rounds:
    done = 0

    def state_dict(self):
        return {"done": self.done}

    def load_state_dict(self, state):
        self.done = state["done"]


accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))
accelerator.register_for_checkpointing(rounds := Rounds())
if os.environ["LAUNCH"] == "1":
    accelerator.load_state(OUT / f"round-{0 if CONTROL else 2}-epoch-0")
for number in range(rounds.done, 5):
    rounds.done = number
    for epoch in accelerator.epochs(2, loader, phase=number if os.getenv("NUMBERED") else None):
        report(launch=os.environ["LAUNCH"])
        for batch in loader:
            train(*batch)
        accelerator.save_state(OUT / f"round-{number}-epoch-{epoch}")
report(end=[accelerator.global_step, digest(model.state_dict())])
