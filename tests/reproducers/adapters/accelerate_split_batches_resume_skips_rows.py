#!/usr/bin/env python
"""With `split_batches` a step has the same rows on any number of ranks.

A checkpoint of 2 ranks, after 3 of 8 steps, is resumed on 1. With `--control` on 2.
"""

import os

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    saved = os.path.abspath("saved")
    due = Job(SAVE=saved).must_work().last("steps")
    got = Job(ranks=2 if CONTROL else 1, LOAD=saved).must_work().last("steps")
    verdict(got != due, f"the epoch ended after {got} steps for {due}")

import _loop
import _toy
from accelerate import DataLoaderConfiguration

accelerator = _toy.accelerator(dataloader_config=DataLoaderConfiguration(split_batches=True))
model, train, loader = _loop.prepare(accelerator, _toy.loader(32, 0))
if "LOAD" in os.environ:
    accelerator.load_state(os.environ["LOAD"])
for _ in accelerator.epochs(1, loader):
    for batch in loader:
        train(*batch)
        if accelerator.global_step == 3 and "SAVE" in os.environ:
            accelerator.save_state(os.environ["SAVE"])
report(steps=accelerator.global_step)
