#!/usr/bin/env python
"""A seeded script draws each epoch's noise for its data in `on_train_epoch_start`.

A replacement runs that hook too, but with other generators. So it trains on other data.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 5")
    ends = [(it.code, it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and weights: {ends[1]} for {ends[0]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net, rows


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = net()

    def on_train_epoch_start(self):
        x, y = rows(32, 0).tensors
        data.dataset.tensors = x + 0.1 * torch.randn_like(x), y

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
module, data = Module(), loader(32, 0)
lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module, data)
report(weights=digest(module.state_dict()))
