#!/usr/bin/env python
"""Two calls of `epochs` train from one shuffled loader, and rank 1 is killed in the second.

The last epoch must have each row once, and end with an undisturbed run's weights. With `--control`
there is no first call.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

ROWS = 48

if not ROLE:
    due, job = Job().must_work(), Job(FAULT="kill 1 epoch 1").must_work()
    rows = {row for batch in job.all("rows", None) for row in batch}
    verdict(
        len(rows) != ROWS or job.last("end") != due.last("end"),
        f"the last epoch had {len(rows)} of {ROWS} rows, and the weights are {job.last('end')} "
        f"for {due.last('end')}",
    )

import _loop  # noqa: E402
import _toy  # noqa: E402

accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(ROWS, 0, shuffle=True))
for count in (3,) if CONTROL else (1, 3):
    for epoch in accelerator.epochs(count, loader):
        for x, y in loader:
            fault(f"epoch {epoch}")
            train(x, y)
            if epoch == 2:
                report(rows=x[:, 0].tolist())
report(end=digest(model.state_dict()))
