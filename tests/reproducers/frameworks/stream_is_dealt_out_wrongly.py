#!/usr/bin/env python3
"""No fault. An IterableDataset that shuffles with `random`, in a script that seeds each rank in its
own way. Accelerate has rank 0 read it for all. The adapter silently has each rank read its own, and
keep a slice of that, so an epoch lacks some rows and has others twice. The control seeds all alike.
"""

import functools
import operator

from _job import CONTROL, ROLE, Job, report, verdict

if ROLE:
    import random

    import _toy
    import torch
    from accelerate.utils import set_seed

    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            rows = _toy.rows(96, 1)
            return ((number, *rows[number]) for number in random.sample(range(96), 96))

    accelerator = _toy.accelerator()
    set_seed(0, device_specific=not CONTROL)
    model, seen = _toy.net(), []
    model, optimizer, train = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.1), torch.utils.data.DataLoader(Stream(), 4)
    )
    for _epoch in accelerator.epochs(1, train):
        for numbers, x, y in train:
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
            seen += numbers.tolist()
    report(seen=seen)
    accelerator.end_training()
else:
    plain, job = Job("gloo", 3).must_work(), Job(ranks=3)
    due, saw = (
        len(set(functools.reduce(operator.iadd, it.all("seen", None), []))) for it in (plain, job)
    )
    verdict(
        job.code == 0 and saw != due,
        f"exit {job.code}, an epoch trained on {saw} different rows; due {due}, as on Gloo",
    )
