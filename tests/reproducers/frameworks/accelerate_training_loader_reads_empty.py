#!/usr/bin/env python3
"""No fault. A second pass over the training loader in an epoch, as for its accuracy, gives no
batch.

And a look at its first batch, as for a preview, takes that batch out of the training. The control
reads a second loader over the same rows.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if ROLE:
    import _toy
    import torch
    from torch.nn.functional import cross_entropy

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model = _toy.net()
    model, optimizer, train, twin = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 1), _toy.loader(48, 1)
    )
    again, steps = twin if CONTROL else train, 0
    for _epoch in accelerator.epochs(2, train):
        preview = next(iter(again))
        for x, y in train:
            accelerator.backward(cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
            steps += 1
        right = 0
        for x, y in again:
            with torch.no_grad():
                right += accelerator.gather_for_metrics(model(x).argmax(1) == y).sum().item()
    report(figures={"steps": steps, "training accuracy": round(right / 48, 3)})
    accelerator.end_training()
else:
    due, job = Job("gloo").must_work().last("figures"), Job()
    verdict(
        job.code == 0 and job.last("figures") != due,
        f"exit {job.code}, {job.last('figures')}; due {due}, as on Gloo",
    )
