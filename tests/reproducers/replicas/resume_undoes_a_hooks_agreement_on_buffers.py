#!/usr/bin/env python
"""Each body raises a buffer to the largest input, and `on_commit` takes the replicas' maximum.

All replicas are then alike, and a job that resumes from that save must end with an undisturbed
one's weights. In the control the largest input is not that of the replica that writes the save.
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
        if (i, comm.rank) == (3, int(_job.CONTROL)):
            inputs *= 20
        model(inputs / model.largest).square().mean().backward()
        model.largest.copy_(torch.maximum(model.largest, inputs.abs().max()))

    def on_commit(commit):
        dist.all_reduce(model.largest, dist.ReduceOp.MAX)
        if commit.iteration == 3:
            replica.save_checkpoint(case)
            _job.note("saved", model.largest.item())

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    if _job.Path(case).exists():
        replica.load_checkpoint(case)
        _job.note("loaded", model.largest.item())
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm, resumed = (_job.Job(2, str(_job.FOLDER / "saved")).require_success() for _ in range(2))
    off = _job.distance(calm.last("weights")[0], resumed.last("weights")[0])
    buffers = f"saved {calm.last('saved')}, loaded {resumed.last('loaded')}"
    _job.verdict(off > 0, f"{buffers}. The weights are {off:.2g} from an undisturbed run's")


_job.main(rank, check)
