#!/usr/bin/env python
"""The body adds weight decay to the averaged gradients, as plain PyTorch and DDP allow.

No fault. The control does so under no_grad.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    for i in replica.iterations(6):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()
        for it in model.parameters():
            if case == "decay":
                with torch.set_grad_enabled(not _job.CONTROL):
                    it.grad += 0.01 * it
            elif not _job.CONTROL:
                it.grad.detach_()


def check():
    jobs = [_job.Job(2, case) for case in ("decay", "detach")]
    text = "; ".join(f"exit {it.code}, {it.first_error()}" for it in jobs)
    _job.verdict(any(it.code for it in jobs), f"{text}. Due: exit 0")


_job.main(rank, check)
