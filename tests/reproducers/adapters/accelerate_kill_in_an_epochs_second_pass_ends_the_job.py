#!/usr/bin/env python
"""In each epoch a plain loop measures on the training loader, with `gather_for_metrics`.

Rank 1 is killed in that pass. The job must go on. `--control` measures on a twin of the loader.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="kill 1 pass 0 1")
    rows = job.all("rows")
    verdict(rows != [32] * 2, f"exit {job.code}, and the passes covered {rows} rows of 32")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader, twin = _loop.prepare(accelerator, _toy.loader(32, 0), _toy.loader(32, 0))
for epoch in accelerator.epochs(2, loader):
    for batch in loader:
        train(*batch)
    rows = 0
    for number, (_, y) in enumerate(twin if CONTROL else loader):
        fault(f"pass {epoch} {number}")
        rows += len(accelerator.gather_for_metrics(y))
    report(rows=rows)
