#!/usr/bin/env python3
"""An Accelerate job with DRIFTSUM_CHECKPOINTS is pre-empted at batch 10 of 12, and goes on with 3
ranks in place of 2, whose epoch has 8 batches. It yields that epoch for ever. With --trainer every
rank fails.
"""

import sys
import time

from _job import CONTROL, ROLE, Job, fault, report, verdict

if ROLE and "--trainer" in sys.argv:
    import _trainer

    _trainer.train(96, num_train_epochs=2)
elif ROLE:
    import _toy
    import torch

    accelerator, net, trained = _toy.accelerator(), _toy.net(), 0
    model, optimizer, loader = accelerator.prepare(
        net, torch.optim.SGD(net.parameters(), 0.1), _toy.loader(96, 1)
    )
    for epoch in accelerator.epochs(2, loader):
        report(epoch=epoch)
        for x, y in loader:
            fault(f"step {accelerator.global_step}")
            time.sleep(0.15)
            optimizer.zero_grad()
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step()
            trained = epoch + 1
        time.sleep(0.1)
    report(epochs=trained)
else:
    first = Job(FAULT="preempt 0 step 9", DRIFTSUM_CHECKPOINTS="{out}/saved")
    job = Job(
        after=first,
        ranks=2 if CONTROL else 3,
        limit=60,
        flags=("--restart", "--max-restarts", "1", "--hang-timeout", "20"),
        DRIFTSUM_CHECKPOINTS="{out}/saved",
        DRIFTSUM_TIMEOUT=30,
    )
    is_bug = job.code != 0 or (job.last("epochs") or 0) <= 1
    verdict(
        is_bug,
        f"exit {job.code}, ConfigError: {job.was_refused}, epoch 0 was yielded "
        f"{job.all('epoch').count(0)} times, and {job.last('epochs')} epochs ended; due exit 0 "
        "after 2",
    )
