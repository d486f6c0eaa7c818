#!/usr/bin/env python
"""After training, a pass over the training loader has more batches than its `len()` says.

So `total / len(loader)` is too large. With `--control` the pass is in `evaluate`.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    batches, length = Job().must_work().last("sizes")
    verdict(batches != length, f"{batches} batches, and a length of {length}")

import _loop
import _toy

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(32, 0))
for _ in accelerator.epochs(1, loader):
    for batch in loader:
        train(*batch)


def count():
    return sum(1 for _ in loader)


report(sizes=[accelerator.evaluate(count) if CONTROL else count(), len(loader)])
