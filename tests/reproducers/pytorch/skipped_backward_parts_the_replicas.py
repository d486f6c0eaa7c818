#!/usr/bin/env python3
"""One rank's batch has no labels in one iteration, so it skips backward(). Every body then clips.
No fault.

The replicas must have the same weights after every iteration, or the script must be refused first.
In the control that rank runs backward() on a loss of zero.
"""

import _job
import torch
from torch import nn

STEPS = 100


def rank(_):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 4)

    def body(i):
        has_labels = (i, comm.rank) != (5, 0)
        loss = (model(_job.data(i, comm.rank, 2, 4)) - 30).square().mean()
        if has_labels or _job.CONTROL:
            (loss * has_labels).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)

    def on_commit(_):
        _job.note("weights", _job.whole(model.parameters()))

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    driftsum.torch.Replica(model, optimizer, on_commit=on_commit).run(STEPS, body)
    torch.distributed.destroy_process_group()


def check():
    job = _job.Job(2)
    gaps = list(map(_job.distance, *job.notes("weights").values()))
    if not any(gaps) and not job.first_error().startswith("Diverged"):
        job.was_refused()
    text = (
        f"the replicas differed after {sum(map(bool, gaps))} of {len(gaps)} commits, by up to "
        f"{max(gaps):.2g}"
    )
    _job.verdict(any(gaps), f"{text} (then: {job.first_error()[:50]}). Due: after none")


_job.main(rank, check)
