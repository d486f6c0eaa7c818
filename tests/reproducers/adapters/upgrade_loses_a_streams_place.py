#!/usr/bin/env python
"""The earlier release has saved `_earlier_stream` amid an epoch of a shuffled stream.

This one resumes from there, and each row must be trained on once. With `--control` it saves too.
"""

import os
from collections import Counter

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    saved = os.path.join(os.path.dirname(os.path.abspath(__file__)), "_earlier_stream")
    before = [
        [18, 27, 55, 2, 19, 37, 17, 61, 36, 29, 45, 11, 39, 28, 32, 25],
        [3, 42, 0, 50, 60, 5, 22, 20, 52, 21, 53, 35, 23, 4, 51, 1],
    ]
    if CONTROL:
        before = Job(SAVE=(saved := os.path.abspath("saved"))).must_work().all("rows", None)
    after = Job(LOAD=saved).must_work().all("rows", None)
    rows = Counter(it for batch in before + after for it in batch)
    missed, doubled = 64 - len(rows), sum(it > 1 for it in rows.values())
    verdict(missed or doubled, f"of 64 rows, {missed} were skipped and {doubled} repeated")

import _loop
import _toy
import torch


class Rows(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(torch.randperm(64))


accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, torch.utils.data.DataLoader(Rows(), 4))
if "LOAD" in os.environ:
    accelerator.load_state(os.environ["LOAD"])
for _ in accelerator.epochs(1, loader):
    for rows in loader:
        train(*_toy.rows(64, 0)[rows])
        report(rows=rows.tolist())
        if accelerator.global_step == 4 and "SAVE" in os.environ:
            accelerator.save_state(os.environ["SAVE"])
            break
