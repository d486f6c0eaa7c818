#!/usr/bin/env python3
"""Only the first replica reads the pretrained weights, as the guide allows. They must be the job's.

  second kill  for a script's second Replica. Rank 0 is killed as it reads them, and restarted
  second slow  the same, but reading takes longer than `patience`, and max_missing is 1
  ddp slow     for a script's only Replica, whose model is wrapped in DDP before they are read

The control has no kill and no delay.
"""

import time

import _job
import torch
from torch import nn

PRETRAINED = 7.0


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)

    def train(model):
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 1e-4))
        replica.run(3, lambda i: model(_job.data(i, comm.rank, 2, 4)).mean().backward())
        replica.wait_for_all(seconds=30)

    torch.manual_seed(0)
    model = nn.Linear(4, 4, bias=False)
    torch.optim.SGD(model.parameters())  # Its imports are slow.
    if "second" in case:
        train(nn.Linear(4, 4))
    else:
        model = nn.parallel.DistributedDataParallel(model)
    if comm.replica == 0:
        if not _job.CONTROL:
            _job.die_once() if "kill" in case else time.sleep(8)
        nn.init.constant_(next(model.parameters()), PRETRAINED)
    train(model)
    _job.note("mean", next(model.parameters()).mean().item())
    torch.distributed.destroy_process_group()


def check():
    seen, is_wrong = [], False
    for case in ("second kill", "second slow", "ddp slow"):
        settings = {"restarts": 1} if "kill" in case else {"max_missing": 1, "patience": 3}
        job = _job.Job(3, case, seconds=55, **settings)
        if job.code and job.first_error().startswith(("StateLost", "Timeout")):
            seen.append(f"{case}: {job.first_error()[:40]}")
            continue
        means = job.require_success().last("mean").values()
        is_wrong |= any(abs(it - PRETRAINED) > 0.01 for it in means)
        seen.append(f"{case}: exit 0 with mean weights {[round(it, 2) for it in means]}")
    _job.verdict(is_wrong, f"{'; '.join(seen)}. Due: {PRETRAINED}, or an error")


_job.main(rank, check)
