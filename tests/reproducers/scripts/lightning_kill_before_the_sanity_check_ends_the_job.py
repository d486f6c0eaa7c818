#!/usr/bin/env python
"""The model has a batch norm, and one rank is killed in set-up. `--restart` ends with 86."""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="" if CONTROL else "kill 1 set-up")
    errors = [it for it in job.log.splitlines() if "driftsum._errors" in it]
    verdict((job.code, job.last("steps")) != (0, 4), f"exit code {job.code}: {errors[:1]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Sequential(torch.nn.BatchNorm1d(8), net())

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def validation_step(self, batch):
        self.log("loss", self.training_step(batch), sync_dist=True)

    def configure_optimizers(self):
        fault("set-up")
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
trainer = lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(Module(), loader(32, 0), loader(16, 1))
report(steps=trainer.global_step)
