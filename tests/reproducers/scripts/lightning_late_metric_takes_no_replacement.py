#!/usr/bin/env python
"""`training_step` makes a torchmetrics metric at its first use, so a replacement has none yet.

Rank 1 is killed in the second of three epochs. The job must end with an undisturbed run's figure
for the third. With `--control` there is no kill.
"""

import os
import signal

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    due = Job()
    got = Job(FAULT="" if CONTROL else "kill 1 step 7")
    errors = got.all("error", None)
    right, seen = due.must_work().last("losses"), got.last("losses")
    verdict(got.code or seen != right, f"exit {got.code} {errors}, with {seen} for {right}")

import _toy
import lightning
import torch
import torchmetrics

import driftsum

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        self.mean = None

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        if self.mean is None:
            self.mean = torchmetrics.MeanMetric()
        self.mean.update(loss.detach())
        return loss

    def on_train_epoch_end(self):
        report(losses=self.mean.compute().item())
        self.mean.reset()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False)
try:
    trainer.fit(Module(), _toy.loader(40, 0))
except driftsum.Mismatch as error:
    # Every further replacement would fail too, and the other rank wait until `timeout`.
    report(error=repr(error))
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
