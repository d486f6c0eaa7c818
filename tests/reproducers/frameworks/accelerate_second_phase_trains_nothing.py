#!/usr/bin/env python3
"""No fault. A script trains a head, loads its best checkpoint, and fine-tunes for two more epochs.
load_state() puts the first loop's place into the second, which silently trains nothing.
The control leaves load_state() out."""

from _job import CONTROL, ROLE, Job, report, verdict

if ROLE:
    import _toy
    import torch

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model, steps = _toy.net(), [0, 0]
    model, optimizer, train = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 1)
    )
    for phase, count in enumerate([3, 2]):
        if phase and not CONTROL:
            accelerator.load_state("best0")
        for epoch in accelerator.epochs(count, train):
            for x, y in train:
                accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
                optimizer.step(), optimizer.zero_grad()
                steps[phase] += 1
            if epoch < 2:  # As if the figure had improved.
                accelerator.save_state(f"best{phase}")
        accelerator.wait_for_everyone()
    report(steps=steps)
    accelerator.end_training()
else:
    due, job = Job("gloo").must_work().last("steps"), Job()
    verdict(
        job.code == 0 and job.last("steps") != due,
        f"exit {job.code}, the phases made {job.last('steps')} steps; due {due}, as on Gloo",
    )
