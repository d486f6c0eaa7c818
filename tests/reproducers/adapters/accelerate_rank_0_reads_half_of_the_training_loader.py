#!/usr/bin/env python
"""After training, rank 0 runs the model over the training loader, outside `evaluate`.

There "every rank reads all of a loader". With `--control` it is another loader of the same rows.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    rows = Job().must_work().last("rows")
    verdict(rows != 32, f"rank 0 has read {rows} rows of 32")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader, twin = _loop.prepare(accelerator, _toy.loader(32, 0), _toy.loader(32, 0))
for _ in accelerator.epochs(1, loader):
    for batch in loader:
        train(*batch)
if accelerator.is_main_process:
    report(rows=sum(len(x) for x, _ in (twin if CONTROL else loader)))
