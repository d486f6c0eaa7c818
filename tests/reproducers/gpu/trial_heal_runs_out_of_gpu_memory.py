#!/usr/bin/env python3
"""A model that DDP trains with a tenth of the GPU's memory to spare must train under `Replica` too.

No fault. Two ranks, 64M parameters, a fused AdamW. A first job measures DDP's peak, and the second
gets a GPU that is a tenth larger than that. --control runs DDP the second time too.
"""

import sys

import torch
from _job import DEVICE, IS_RANK, RANK, launch, need_gpu, noise, report, verdict
from torch import nn


def rank(kind, limit):
    import driftsum.torch

    driftsum.torch.init_process_group(**{"replica_size": 1} if kind == "Replica" else {})
    if limit:
        torch.cuda.set_per_process_memory_fraction(limit / torch.cuda.mem_get_info()[1])
    model = nn.Sequential(*(nn.Linear(2048, 2048, bias=False) for _ in range(16))).to(DEVICE)
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)

    def body(i):
        model(noise(2 * i + RANK, 64, 2048)).square().mean().backward()

    if kind == "Replica":
        driftsum.torch.Replica(model, optimizer).run(3, body)
    else:
        model = nn.parallel.DistributedDataParallel(model)
        for i in range(3):
            optimizer.zero_grad(), body(i), optimizer.step()
    report(torch.cuda.max_memory_reserved() if DEVICE == "cuda" else 0)
    torch.distributed.destroy_process_group()


if IS_RANK:
    rank(sys.argv[2], int(sys.argv[3]))
else:
    need_gpu()
    kind = "DDP" if "--control" in sys.argv else "Replica"
    if (first := launch(2, "DDP", "0", limit=55)).code != 0:
        verdict(2, f"DDP failed: {first.error()}")
    peak = max(first.reports.values())
    if (second := launch(2, kind, str(int(1.1 * peak)), limit=55)).code == 0:
        verdict(
            0,
            f"{kind} trained with {max(second.reports.values()) >> 20} MiB, and DDP with "
            f"{peak >> 20}",
        )
    needed = max(launch(2, kind, "0", limit=55).reports.values(), default=0)
    verdict(
        1 if "out of memory" in second.output else 2,
        f"DDP needs {peak >> 20} MiB and {kind} {needed >> 20}. With DDP's and a tenth: "
        f"{second.error()}",
    )
