#!/usr/bin/env python
"""A validation draws noise, as a diffusion model's does, and its loader has persistent workers.

After a kill in training, the next validation's loss differs, since a new loader draws a seed.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 5")
    ends = [(it.code, it.last("loss")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and last loss: {ends[1]} for {ends[0]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = net()

    def forward(self, x, y):
        return torch.nn.functional.cross_entropy(self.net(x + torch.randn_like(x)), y)

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        return self(*batch)

    def validation_step(self, batch):
        self.log("loss", self(*batch), sync_dist=True)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
trainer = lightning_trainer(max_epochs=2, enable_checkpointing=False)
trainer.fit(Module(), loader(32, 0), loader(16, 1, num_workers=1, persistent_workers=True))
report(loss=trainer.callback_metrics["loss"].item())
