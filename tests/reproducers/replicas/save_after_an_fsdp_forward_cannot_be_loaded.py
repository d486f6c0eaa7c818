#!/usr/bin/env python
"""An FSDP2 model is saved after a forward pass: in a body, or in a recorded evaluation. No fault.

The save is confirmed, and replaces a sound one, so it must load. The control saves before the pass.
"""

import _job


def rank(case):
    import torch
    from torch import nn
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=2)
    torch.manual_seed(0)
    model = fully_shard(nn.Sequential(nn.Linear(4, 2)), mesh=init_device_mesh("cpu", (2,)))
    replica = driftsum.torch.Replica(model, torch.optim.Adam(model.parameters()))
    folder = _job.Path(case)
    if folder.exists():
        replica.load_checkpoint(folder)
        return

    def loss(i, saves):
        if saves and _job.CONTROL:
            _job.note("saved", replica.save_checkpoint(folder))
        value = model(_job.data(i, comm.rank, 3, 4)).square().mean()
        if saves and not _job.CONTROL:
            _job.note("saved", replica.save_checkpoint(folder))
        return value

    replica.run(2, lambda i: loss(i, False).backward())
    replica.save_checkpoint(folder)
    replica.run(6, lambda i: loss(i, folder.name == "body" and i == 4).backward())
    replica.record(torch.no_grad()(lambda: float(loss(0, folder.name == "record"))))


def check():
    loads = {}
    for place in ("body", "record"):
        saving = _job.Job(2, folder := str(_job.FOLDER / place)).require_success()
        loads[f"in a {place} it gave {saving.last('saved')[0]}"] = _job.Job(2, folder)
    text = "; ".join(f"{save}, and the load {it.first_error()}" for save, it in loads.items())
    _job.verdict(any(it.code for it in loads.values()), text)


_job.main(rank, check)
