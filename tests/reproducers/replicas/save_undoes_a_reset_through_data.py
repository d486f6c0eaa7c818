#!/usr/bin/env python
"""Bodies raise a buffer in replica 1 alone, and `on_commit` resets it through `.data`, and saves.

All replicas are then alike, and a job that resumes from that save must end with an undisturbed
one's weights. In the control the reset is `fill_()` on the buffer itself.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    model.register_buffer("largest", torch.ones(()))

    def body(i):
        inputs = _job.data(i, comm.rank, 3, 4)
        if (i, comm.rank) == (3, 1):
            inputs *= 20
        model(inputs / model.largest).square().mean().backward()
        if comm.rank == 1:
            model.largest.copy_(torch.maximum(model.largest, inputs.abs().max()))

    def on_commit(commit):
        (model.largest if _job.CONTROL else model.largest.data).fill_(1)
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
