#!/usr/bin/env python
"""A module counts rare rows in a persistent `SumMetric`. Rank 1 has met some, and rank 0 none.

Rank 0 is killed. The total must be an undisturbed run's. With `--control` there is no kill.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="" if CONTROL else "kill 0 step 3").must_work()
    total, has_warned = job.last("rare"), "lacks a lost rank" in job.log
    verdict(total != 7, f"7 rare rows have been counted as {total}; a warning: {has_warned}")

import _toy
import lightning
import torch
import torchmetrics

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.rare = _toy.net(), torchmetrics.SumMetric()
        self.rare.persistent(True)

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        if count := {(1, 1): 5, (0, 4): 2}.get((self.global_rank, index)):
            self.rare.update(count)
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def on_train_epoch_end(self):
        report(rare=self.rare.compute().item())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


_toy.lightning_trainer(max_epochs=1, enable_checkpointing=False).fit(Module(), _toy.loader(40, 0))
