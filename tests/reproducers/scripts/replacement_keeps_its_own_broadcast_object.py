#!/usr/bin/env python
"""Between loops rank 0 draws a seed, and shares it by `broadcast_object_list`.

Its replacement draws another and keeps that, so the ranks shuffle differently. The control kills
rank 1.
"""

import secrets

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    if (job := Job(FAULT=f"kill {int(CONTROL)} step 4")).was_refused:
        verdict(False, "the script is refused")
    seeds = [job.must_work().last("seed", rank) for rank in (0, 1)]
    verdict(seeds[0] != seeds[1], f"the ranks have got the seeds {seeds} from one broadcast")

import torch
import torch.distributed as dist
from _toy import net, rows

import driftsum.torch

rank = driftsum.torch.init_process_group(replica_size=1).rank
torch.manual_seed(0)
model, seed = net(), [0]


def body(i):
    order = torch.randperm(24, generator=torch.Generator().manual_seed(seed[0]))
    model(rows(24, 0).tensors[0][order.view(3, 2, 4)[i % 3, rank]]).square().mean().backward()
    fault(f"step {i}")


replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
replica.run(3, body)
seed = [(1 << 30) + secrets.randbits(30) if rank == 0 else None]
dist.broadcast_object_list(seed, 0)
replica.run(6, body)
replica.wait_for_all(30)
report(seed=seed[0])
