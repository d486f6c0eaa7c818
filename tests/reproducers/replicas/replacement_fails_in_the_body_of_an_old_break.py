#!/usr/bin/env python
"""A warm-up ends by `break`, on a flag that `on_commit` sets. Its body accumulates gradients.

A mean follows, and then a second loop, in which a rank is killed. The replacement must get
through its replay, and end with the other's weights. The control has no kill.
"""

import _job


def rank(case):
    import torch
    import torch.distributed as dist

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model, is_warm = torch.nn.Linear(4, 2), False

    def step(i):
        with replica.no_sync():
            for part in (i, -i - 1):
                model(_job.data(part, comm.rank, 3, 4)).square().mean().backward()
        try:
            replica.average_gradients()
        except driftsum.Error as error:
            # A script would end here, and so would every later replacement.
            _job.note("failed", repr(error))
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)

    def on_commit(commit):
        nonlocal is_warm
        is_warm = commit.iteration >= 2

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    for i in replica.iterations(100):
        if is_warm:
            break
        step(i)
    dist.all_reduce(torch.ones(1), dist.ReduceOp.AVG)
    for i in replica.iterations(8):
        if (i, comm.rank) == (5, 1) and not _job.CONTROL:
            _job.die_once()
        step(i)
    replica.wait_for_all(30)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    job = _job.Job(2, restarts=1)
    if failed := job.last("failed"):
        _job.verdict(1, f"the replacement's average_gradients() has raised {failed[1]}")
    job.require_success()
    off = _job.distance(*job.last("weights").values())
    _job.verdict(off > 0, f"the replicas' weights are {off:.2g} apart. Due: 0")


_job.main(rank, check)
