#!/usr/bin/env python
"""A script trains under Accelerate's `LocalSGD`, which averages the weights every four steps.

There is no fault. It must end with Gloo's weights, or be refused. With `--control` it is disabled.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    if (got := Job(flags=())).was_refused:
        verdict(False, "it is refused")
    right, seen = (it.must_work().last("weights") for it in (Job("gloo"), got))
    off = max(abs(a - b) for a, b in zip(right, seen, strict=True))
    verdict(off > 1e-5, f"the weights are {off:.2g} from those on Gloo")

import _toy
import torch
from accelerate.local_sgd import LocalSGD

torch.manual_seed(0)
accelerator, net = _toy.accelerator(), _toy.net()
optimizer = torch.optim.Adam(net.parameters(), 0.01)
model, optimizer, loader = accelerator.prepare(net, optimizer, _toy.loader(64, 0))
with LocalSGD(accelerator, model, local_sgd_steps=4, enabled=not CONTROL) as local:
    for _ in accelerator.epochs(2, loader):
        for x, labels in loader:
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), labels))
            optimizer.step()
            optimizer.zero_grad()
            local.step()
report(weights=torch.nn.utils.parameters_to_vector(net.parameters()).tolist())
