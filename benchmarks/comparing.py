"""What it costs `Replica` to compare the replicas' states.

    driftsum run -n 2 -- python benchmarks/comparing.py

It times iterations with a comparison and without, in turns, so that a busy machine slows both. The
batch is a single row, which makes an iteration as short as it can be beside the model's size.
"""

import statistics
import time

import torch
import torch.distributed as dist
from torch import nn

import driftsum.torch

LAYERS, DEFAULT_EVERY = 8, 200

torch.set_num_threads(1)
comm = driftsum.torch.init_process_group(replica_size=1)
for width, count in ((16, 400), (256, 200), (2048, 30)):
    model = nn.Sequential(*(nn.Linear(width, width) for _ in range(LAYERS)))
    ends: list[float] = []
    replica = driftsum.torch.Replica(
        model,
        torch.optim.AdamW(model.parameters(), fused=True),
        compare_every=2,
        on_commit=lambda _, ends=ends: ends.append(time.perf_counter()),
    )
    for _ in replica.iterations(count):
        model(torch.ones(1, width)).square().mean().backward()
    compared, plain = (
        statistics.median(ends[it] - ends[it - 1] for it in range(first, count - 1, 2))
        for first in (4, 5)
    )
    if comm.rank == 0:
        print(
            f"{sum(it.nbytes for it in model.parameters()) / 1e6:7.2f} MB of weights: an iteration "
            f"takes {plain * 1e3:.2f} ms, and a comparison {(compared - plain) * 1e3:.2f} ms. One "
            f"in {DEFAULT_EVERY} costs {(compared / plain - 1) / DEFAULT_EVERY:.2%}"
        )
dist.destroy_process_group()
