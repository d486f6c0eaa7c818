#!/usr/bin/env python
"""One rank is killed while it builds its model, before DDP wraps that. `--restart` ends with 86."""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="" if CONTROL else "kill 1 building")
    errors = [it for it in job.log.splitlines() if "driftsum._errors" in it]
    verdict((job.code, job.last("iteration")) != (0, 4), f"exit code {job.code}: {errors[-1:]}")

import torch
from _toy import net, rows

import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
fault("building")
model = torch.nn.parallel.DistributedDataParallel(net())
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
replica.run(4, lambda i: model(rows(4, i).tensors[0]).square().mean().backward())
report(iteration=replica.iteration)
