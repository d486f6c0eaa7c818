#!/usr/bin/env python3
"""The cause behind hsdp_offload_steps_on_unfinished_gradients.py, with no GPU. It uses private
names of PyTorch 2.16.

FSDP2 leaves an event for each gradient that it starts to copy to the CPU, and clears that once it
has waited for it. This counts the events that are left when `backward()` returns. --control uses
Gloo.
"""

import os
import sys

os.environ["DEVICE"] = "cpu"
import functools
import operator

import torch
from _job import IS_RANK, launch, report, verdict

if IS_RANK:
    import torch.distributed as dist
    from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard

    dist.init_process_group(sys.argv[2])
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    model = torch.nn.Sequential(*(torch.nn.Linear(64, 64, bias=False) for _ in range(3)))
    for module in (*model, model):
        fully_shard(module, mesh=mesh, offload_policy=CPUOffloadPolicy(pin_memory=False))
    parameters = [
        it for layer in model for it in layer._get_fsdp_state()._fsdp_param_groups[0].fsdp_params
    ]
    torch.cpu.Stream.record_event, left = lambda _: torch.cpu.Event(), []
    for _ in range(6):
        model.zero_grad()
        loss = model(torch.randn(4, 64)).square().mean()
        for it in parameters:
            it.pin_memory = True  # The default, which needs a GPU only in the set-up.
        loss.backward()
        left += [it.grad_offload_event is not None for it in parameters]
    report(left)
    dist.destroy_process_group()
elif (job := launch(4, "gloo" if "--control" in sys.argv else "driftsum")).code != 0:
    verdict(2, f"the job failed: {job.error()}")
else:
    left = functools.reduce(operator.iadd, job.reports.values(), [])
    verdict(
        int(any(left)),
        f"nobody had waited for {sum(left)} of {len(left)} copies when backward() returned. All "
        "must have been waited for",
    )
