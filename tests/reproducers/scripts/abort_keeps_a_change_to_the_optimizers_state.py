#!/usr/bin/env python
"""A body damps the optimizer's momentum. That is neither refused nor undone by an abort."""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    if (due := Job()).was_refused:
        verdict(False, "the healthy run is refused")
    got = Job(FAULT="" if CONTROL else "kill 1 step 3")
    ends = [(it.code, it.last("weights")) for it in (due.must_work(), got)]
    verdict(ends[0] != ends[1], f"exit code and weights: {ends[1]} for {ends[0]}")

import torch
from _toy import net, rows

import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model = net()
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)


def body(i):
    for state in optimizer.state.values():
        state["momentum_buffer"].mul_(0.5)
    model(rows(4, i).tensors[0]).square().mean().backward()
    fault(f"step {i}")


replica = driftsum.torch.Replica(model, optimizer)
replica.run(6, body)
report(weights=digest(model.state_dict()))
