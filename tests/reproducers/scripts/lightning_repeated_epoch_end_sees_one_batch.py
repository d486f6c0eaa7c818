#!/usr/bin/env python
"""A module lists its losses, and logs their mean and clears the list as each epoch ends.

A kill in that hook has the last step made again, and the replacement lists only that one. The mean
must be the epoch's, or be refused. With `--control` no rank is killed.
"""

import contextlib

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 end 1")
    means = [it.all("mean") for it in (due, got)]
    verdict(
        got.code == 0 and any(it not in means[0] for it in means[1]),
        f"exit {got.code}, means {means[1]} for {means[0]}, of {got.all('batches', 1)} batches",
    )

import lightning
import torch
from _toy import lightning_trainer, loader, net

import driftsum


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.outputs = net(), []

    def training_step(self, batch):
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.outputs.append(loss.detach())
        return loss

    def on_train_epoch_end(self):
        fault(f"end {self.current_epoch}")
        report(batches=len(self.outputs))
        self.log("mean", torch.stack(self.outputs).mean(), sync_dist=True)
        self.outputs.clear()

    def on_train_epoch_start(self):
        if self.current_epoch:
            with contextlib.suppress(driftsum.Incomplete):
                report(mean=float(self.trainer.callback_metrics["mean"]))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)


lightning.seed_everything(0)
lightning_trainer(max_epochs=3, enable_checkpointing=False).fit(Module(), loader(64, 0))
