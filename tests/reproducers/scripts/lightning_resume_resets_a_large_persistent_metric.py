#!/usr/bin/env python
"""A module counts its rows in a persistent confusion matrix of 1,100 classes, on a single rank.

The job is pre-empted, and resumes from its automatic checkpoint, whose model holds the matrix. All
rows must have been counted. With `--control` there are 100 classes.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(ranks=1, launches=2, FAULT="preempt 0 step 7", DRIFTSUM_CHECKPOINTS="saved")
    rows = job.must_work().last("rows")
    verdict(rows != 120, f"three epochs of 40 rows have been counted as {rows}")

import os
import time

import _toy
import lightning
import torch
import torchmetrics

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        self.matrix = torchmetrics.ConfusionMatrix(
            "multiclass", num_classes=100 if CONTROL else 1100
        )
        self.matrix.persistent(True)

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        if os.environ["LAUNCH"] == "0" and self.global_step >= 7:
            time.sleep(0.5)  # So that the signal arrives before the end.
        scores = self.net(batch[0])
        self.matrix.update(scores.argmax(1), batch[1])
        return torch.nn.functional.cross_entropy(scores, batch[1])

    def on_train_epoch_end(self):
        report(rows=self.matrix.compute().sum().item())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


_toy.lightning_trainer(max_epochs=3, enable_checkpointing=False).fit(Module(), _toy.loader(40, 0))
