#!/usr/bin/env python3
"""Under HSDP with `CPUOffloadPolicy`, the gradients must be on the CPU when `backward()` returns.

No fault. It needs a GPU and PyTorch 2.16. Each gradient is read as an optimizer would, at once, and
again after the GPU has finished. --control offloads without pinned memory, whose copies block.
"""

import sys

import torch
from _job import DEVICE, IS_RANK, RANK, launch, need_gpu, noise, report, verdict, whole
from torch import nn

STEPS = 6

if IS_RANK:
    import torch.distributed as dist
    from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard

    import driftsum.torch  # noqa: F401

    dist.init_process_group("driftsum")
    mesh = dist.init_device_mesh(DEVICE, (2, 2), mesh_dim_names=("replicate", "shard"))
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(8192, 8192, bias=False) for _ in range(3)))
    for module in (*model, model):
        fully_shard(
            module, mesh=mesh, offload_policy=CPUOffloadPolicy(pin_memory=sys.argv[2] == "pinned")
        )
    early = 0
    for i in range(STEPS):
        model.zero_grad()
        model(noise(4 * i + RANK, 16, 8192)).square().mean().backward()
        at_once = [whole(it.grad)[-1].clone() for it in model.parameters()]
        torch.get_device_module(DEVICE).synchronize()
        early += not all(
            torch.equal(seen, whole(it.grad)[-1])
            for seen, it in zip(at_once, model.parameters(), strict=False)
        )
    report(early)
    dist.destroy_process_group()
else:
    need_gpu()
    if torch.__version__ < "2.16":
        verdict(2, "this needs PyTorch 2.16, the first with which HSDP's sums run beside backward")
    if (job := launch(4, "plain" if "--control" in sys.argv else "pinned", limit=150)).code != 0:
        verdict(2, f"the job failed: {job.error()}")
    verdict(
        int(any(job.reports.values())),
        f"of {STEPS} steps on each rank, {list(job.reports.values())} had gradients that changed "
        "after backward(). None may",
    )
