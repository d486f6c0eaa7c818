#!/usr/bin/env python
"""`trainer.estimated_stepping_batches`, as in Lightning's own manual, ends a healthy job."""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    job = Job(flags=("--restart", "--max-restarts=1"))
    errors = [it for it in job.log.splitlines() if "Error" in it]
    verdict((job.code, job.last("steps")) != (0, [8, 8]), f"exit code {job.code}: {errors[-1:]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = net()

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.1)
        self.planned = 8 if CONTROL else self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, self.planned)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


lightning.seed_everything(0)
module = Module()
lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module, loader(32, 0))
report(steps=[module.planned, module.global_step])
