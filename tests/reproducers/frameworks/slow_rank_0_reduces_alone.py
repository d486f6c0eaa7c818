#!/usr/bin/env python3
"""No fault, with the tutorial's max_missing=1. After training, rank 0 takes 13 s to export the
model while the others are in wait_for_everyone(). It is dropped as late. From then on its reduce()
gives only its own part, with no error, and it writes that as the job's figure. The control exports
at once.
"""

import os
import time

from _job import CONTROL, ROLE, Job, report, verdict

if ROLE:
    import _toy
    import torch

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model = _toy.net()
    model, optimizer, train = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.5), _toy.loader(48, 1)
    )
    for _epoch in accelerator.epochs(3, train):
        for x, y in train:
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
    if accelerator.is_main_process:
        time.sleep(0 if CONTROL else 13)
        torch.save(model.state_dict(), "final.pt")
    accelerator.wait_for_everyone()
    report(found=os.path.exists("final.pt"))
    with accelerator.split_between_processes(list(_toy.rows(48, 2))) as own:
        right = sum(model(x).argmax() == y for x, y in own)
    report(
        accuracy=round(accelerator.reduce(right, "sum").item() / 48, 3),
        due=round(sum(model(x).argmax() == y for x, y in _toy.rows(48, 2)).item() / 48, 3),
    )
    accelerator.end_training()
else:
    job = Job(ranks=3, DRIFTSUM_MAX_MISSING=1)
    saw, due = [job.last("accuracy", it) for it in range(3)], job.last("due", None)
    verdict(
        saw[0] not in (None, due),
        f"exit {job.code}, the ranks' accuracies are {saw}, and they found the file: "
        f"{job.all('found', None)}; due {due} on rank 0, or an error",
    )
