#!/usr/bin/env python3
"""Lightning turns SIGTERM into an exception, so that ModelCheckpoint(save_on_exception=True) saves
a pre-empted job (--gloo). The port accepts that option, and saves nothing.
"""

import time

from _job import CONTROL, OUT, PORT, ROLE, Job, fault, verdict

if ROLE:
    import _toy
    import lightning
    import torch
    from lightning.pytorch.callbacks import ModelCheckpoint

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = _toy.net()

        def training_step(self, batch, index):
            fault(f"step {self.global_step}")
            time.sleep(0.1)
            return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning.seed_everything(0)
    _toy.lightning_trainer(
        max_epochs=1, callbacks=[ModelCheckpoint(OUT / "saved", save_on_exception=True)]
    ).fit(Module(), _toy.loader(640, 1))
else:
    import torch

    job = Job(PORT, FAULT="" if CONTROL else "preempt 0 step 20")
    steps = [
        torch.load(it, weights_only=False)["global_step"] for it in job.out.glob("saved/*.ckpt")
    ]
    verdict(
        max(steps, default=0) < 20 and not job.was_refused,
        f"exit {job.code}, with checkpoints of steps {steps}; due one of step 20 or later",
    )
