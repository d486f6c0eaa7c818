#!/usr/bin/env python3
"""DDP's own reducer must not run beside Replica's.

flag the body sets `require_backward_grad_sync`, as many GPT scripts do for their last micro-batch
inner Replica is given `ddp.module`, and the body calls `ddp`

With gradient_as_bucket_view and no fault, the weights must be one process's. Without it, the job
must survive one kill. A ConfigError is a fair answer too. The control passes `ddp`, and sets no
flag.
"""

import _job
import torch
from torch import nn

STEPS = 8


def build():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 4))
    return model, torch.optim.SGD(model.parameters(), 0.1)


def loss(model, i, rank):
    return (model(_job.data(i, rank, 2, 4)) - 1).square().mean()


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    model, optimizer = build()
    ddp = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view="view" in case)

    def body(i):
        if "kill" in case and (i, comm.rank) == (3, 1):
            _job.die_once()
        if "flag" in case and not _job.CONTROL:
            ddp.require_backward_grad_sync = True
        loss(ddp, i, comm.rank).backward()

    given = model if "inner" in case and not _job.CONTROL else ddp
    driftsum.torch.Replica(given, optimizer).run(STEPS, body)
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    model, optimizer = build()
    for i in range(STEPS):
        optimizer.zero_grad()
        ((loss(model, i, 0) + loss(model, i, 1)) / 2).backward()
        optimizer.step()
    seen, is_wrong = [], False
    for case in ("flag view", "inner view", "flag kill"):
        job = _job.Job(2, case, restarts=1, timeout=25, seconds=55)
        if job.code:
            is_wrong |= not job.first_error().startswith("ConfigError")
            seen.append(f"{case}: exit {job.code}, {job.first_error()[:40]}")
            continue
        off = _job.distance(job.last("weights")[0], _job.whole(model.parameters()))
        is_wrong |= off > 1e-5
        seen.append(f"{case}: exit 0, {off:.2g} from one process")
    _job.verdict(is_wrong, f"{'; '.join(seen)}. Due: under 1e-5, or a ConfigError")


_job.main(rank, check)
