#!/usr/bin/env python
"""A module keeps each epoch's loss in torchmetrics' `MetricTracker`, which adds a copy per epoch.

Rank 1 is killed in the second epoch. The job must end with an undisturbed run's figures, or be
refused in a healthy run. With `--control` there is no kill.
"""

import os
import signal

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    if (due := Job()).was_refused:
        verdict(False, "the tracker is refused in a healthy run")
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
        self.tracker = torchmetrics.MetricTracker(torchmetrics.MeanMetric(), maximize=False)

    def on_train_epoch_start(self):
        self.tracker.increment()

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.tracker.update(loss.detach())
        return loss

    def on_train_epoch_end(self):
        report(losses=self.tracker.compute_all().tolist())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False)
try:
    trainer.fit(Module(), _toy.loader(40, 0))
except driftsum.Mismatch as error:
    # Every further replacement would fail too, and the other rank wait until `timeout`.
    report(error=repr(error))
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
