#!/usr/bin/env python
"""A `MaxMetric` keeps the best validation so far. A rank is killed in the step after a validation.

Its replacement's is reset, and rank 0 logs it. The control kills one step later.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    got = Job(FAULT=f"kill 0 step {4 + CONTROL}").must_work().last("best")
    verdict(got != 9, f"the best figure so far is {got} for 9")

import _toy
import lightning
import torch
import torchmetrics


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.best = _toy.net(), torchmetrics.MaxMetric(sync_on_compute=False)

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        return self.net(batch[0]).square().mean()

    def validation_step(self, batch):
        self.log("score", 9.0 - self.current_epoch)

    def on_validation_end(self):
        self.best.update(self.trainer.callback_metrics["score"])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False, num_sanity_val_steps=0)
trainer.fit(module := Module(), _toy.loader(32, 0), _toy.loader(8, 1))
report(best=module.best.compute().item())
