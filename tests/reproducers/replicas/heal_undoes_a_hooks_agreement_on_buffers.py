#!/usr/bin/env python
"""Each body raises a buffer to the largest input, and `on_commit` takes the replicas' maximum.

All replicas are then alike. One is killed in the next body, and the job must end with an
undisturbed one's weights. In the control the largest input is not the donor's.
"""

import _job


def rank(case):
    import torch
    import torch.distributed as dist
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    model.register_buffer("largest", torch.ones(()))

    def body(i):
        inputs = _job.data(i, comm.rank, 3, 4)
        if (i, comm.rank, case) == (4, 1, "killed"):
            _job.die_once()
        if (i, comm.rank) == (3, int(_job.CONTROL)):
            inputs *= 20
        model(inputs / model.largest).square().mean().backward()
        model.largest.copy_(torch.maximum(model.largest, inputs.abs().max()))

    def on_commit(commit):
        dist.all_reduce(model.largest, dist.ReduceOp.MAX)

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm, killed = (_job.Job(2, it, restarts=1).require_success() for it in ("calm", "killed"))
    off = _job.distance(calm.last("weights")[0], killed.last("weights")[0])
    _job.verdict(off > 0, f"the weights are {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
