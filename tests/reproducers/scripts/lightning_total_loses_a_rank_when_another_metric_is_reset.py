#!/usr/bin/env python
"""A module counts all rows in a `SumMetric`, and logs a `MeanMetric` that Lightning resets.

Rank 1 is killed at the end of the second epoch. The total must be an undisturbed run's. With
`--control` the module logs no mean.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    total = Job(FAULT="kill 1 epoch 1").must_work().last("rows")
    verdict(total != 120, f"three epochs of 40 rows have been counted as {total}")

import _toy
import lightning
import torch
import torchmetrics

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        self.rows, self.mean = torchmetrics.SumMetric(), torchmetrics.MeanMetric()

    def training_step(self, batch, index):
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.rows.update(len(batch[0]))
        if not CONTROL:
            self.mean.update(loss.detach())
            self.log("loss", self.mean, on_step=False, on_epoch=True)
        return loss

    def on_train_epoch_end(self):
        report(rows=self.rows.compute().item())
        self.trainer.callback_metrics.get("loss")
        fault(f"epoch {self.current_epoch}")

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


_toy.lightning_trainer(max_epochs=3, enable_checkpointing=False).fit(Module(), _toy.loader(40, 0))
