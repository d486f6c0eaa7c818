#!/usr/bin/env python3
"""No fault. even_batches=False is Accelerate's way to evaluate each row exactly once. The adapter
ignores it and pads, so a sum counts rows twice. The control has a number of rows that needs no
padding.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if ROLE:
    import _toy
    import torch
    from accelerate import DataLoaderConfiguration

    def validate():
        counts = torch.zeros(2)
        for x, y in val:
            counts += torch.tensor(
                [(accelerator.unwrap_model(model)(x).argmax(1) == y).sum(), len(y)]
            )
        return accelerator.reduce(counts, "sum").tolist()

    accelerator = _toy.accelerator(dataloader_config=DataLoaderConfiguration(even_batches=False))
    torch.manual_seed(0)
    model = _toy.net()
    model, optimizer, train, val = accelerator.prepare(
        model,
        torch.optim.SGD(model.parameters(), 0.5),
        _toy.loader(48, 1),
        _toy.loader(48 if CONTROL else 50, 2),
    )
    for _epoch in accelerator.epochs(2, train):
        for x, y in train:
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
        report(counts=accelerator.evaluate(validate))
    accelerator.end_training()
else:
    due, job = Job("gloo", 3).must_work().last("counts"), Job(ranks=3)
    verdict(
        job.code == 0 and job.last("counts") != due,
        f"exit {job.code}, [right, rows] {job.last('counts')}; due {due}, as on Gloo",
    )
