#!/usr/bin/env python
"""The optimizer's hook steps a second one, which is in `state` to be healed and saved.

No fault. Each must step once an iteration, or the script be refused. The control has no hook.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))
    first, second = (torch.optim.Adam(it.parameters(), lr=0.01) for it in model)
    if not _job.CONTROL:
        first.register_step_post_hook(lambda *_: second.step())
    replica = driftsum.torch.Replica(model, first, state=[second])
    for i in replica.iterations(6):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
    _job.note("steps", int(second.state[model[1].bias].get("step", 0)))


def check():
    job = _job.Job(2)
    if job.was_refused():
        _job.verdict(0, job.first_error())
    steps = job.last("steps")[0]
    _job.verdict(steps != 6, f"exit 0, and the second optimizer has made {steps} steps. Due: 6")


_job.main(rank, check)
