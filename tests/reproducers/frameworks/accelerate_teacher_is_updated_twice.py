#!/usr/bin/env python3
"""A kill in a training step changes the weights, though max_missing is 0.

The script is a mean teacher. Both models are prepared, so Accelerate's checkpoint holds both. The
survivors run the line after the aborted optimizer.step(), and nothing undoes it.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import copy

    import _toy
    import torch
    from torch.nn.functional import cross_entropy, mse_loss

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model = _toy.net()
    teacher = copy.deepcopy(model)
    model, teacher, optimizer, train = accelerator.prepare(
        model, teacher, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 1)
    )
    for _epoch in accelerator.epochs(2, train):
        for x, y in train:
            fault(f"step {accelerator.global_step}")
            logits, target = model(x), torch.no_grad()(teacher)(x)
            accelerator.backward(cross_entropy(logits, y) + mse_loss(logits, target))
            optimizer.step(), optimizer.zero_grad()
            with torch.no_grad():
                for slow, fast in zip(teacher.parameters(), model.parameters(), strict=False):
                    slow.lerp_(fast, 0.1)
    report(weights=digest(model.state_dict()))
    accelerator.end_training()
else:
    calm, job = Job(), Job(FAULT="" if CONTROL else "kill 1 step 4")
    if calm.was_refused:
        verdict(False, "refused before any fault")
    due, saw = calm.must_work().last("weights"), job.last("weights")
    verdict(saw != due, f"exit {job.code}, weights {saw}; due {due}, as in an undisturbed run")
