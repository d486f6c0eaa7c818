#!/usr/bin/env python3
"""No fault. The usual `total / len(val_loader)` is as many times too large as there are ranks.

Outside accelerator.evaluate() a prepared loader gives every rank all batches, but its len() is
still one rank's share. The control counts the batches itself.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if ROLE:
    import _toy
    import torch
    from torch.nn.functional import cross_entropy

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model = _toy.net()
    model, optimizer, train, val = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 1), _toy.loader(48, 2)
    )
    for _epoch in accelerator.epochs(1, train):
        for x, y in train:
            accelerator.backward(cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
        total = batches = 0
        for x, y in val:
            with torch.no_grad():
                total += accelerator.reduce(cross_entropy(model(x), y), "mean").item()
            batches += 1
        report(loss=total / (batches if CONTROL else len(val)), sizes=[len(val), batches])
    accelerator.end_training()
else:
    due, job = Job("gloo", 3).must_work().last("loss"), Job(ranks=3)
    saw = job.last("loss")
    verdict(
        job.code == 0 and abs(saw - due) > 1e-4,
        f"exit {job.code}, validation loss {saw}, [len(), batches given] {job.last('sizes')}; "
        f"due {due}, as on Gloo",
    )
