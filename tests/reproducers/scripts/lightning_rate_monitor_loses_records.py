#!/usr/bin/env python
"""Rank 0 is killed before its logger has flushed. `LearningRateMonitor`'s records are lost."""

import csv

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="" if CONTROL else "kill 0 step 5")
    verdict(job.last("steps") != [*range(8)], f"the steps with a rate: {job.last('steps')}")

import lightning
import torch
from _toy import lightning_trainer, loader, net
from lightning.pytorch.callbacks import LearningRateMonitor
from lightning.pytorch.loggers import CSVLogger


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = net()

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.log("loss", loss, on_step=False, on_epoch=True)
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
trainer = lightning_trainer(
    max_epochs=1,
    enable_checkpointing=False,
    logger=CSVLogger(OUT, version=0),
    log_every_n_steps=1,
    callbacks=[LearningRateMonitor("step")],
)
trainer.fit(Module(), loader(64, 0))
if trainer.global_rank == 0:
    text = (OUT / "lightning_logs/version_0/metrics.csv").read_text()
    records = list(csv.DictReader(text.splitlines()))
    report(steps=sorted({int(it["step"]) for it in records if it["lr-SGD"]}))
