#!/usr/bin/env python
"""A module counts all the rows that it has validated on in a `SumMetric`.

Rank 1 is killed as the third epoch starts, after the second validation has committed. The total
must be an undisturbed run's. With `--control` it is killed in that epoch's first step.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    total = Job(FAULT="kill 1 step 10" if CONTROL else "kill 1 start 2").must_work().last("rows")
    verdict(total != 48, f"three validations of 16 rows have been counted as {total}")

import _toy
import lightning
import torch
import torchmetrics

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.rows = _toy.net(), torchmetrics.SumMetric()

    def on_train_epoch_start(self):
        fault(f"start {self.current_epoch}")

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def validation_step(self, batch, index):
        self.rows.update(len(batch[0]))

    def on_validation_epoch_end(self):
        report(rows=self.rows.compute().item())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False, num_sanity_val_steps=0)
trainer.fit(Module(), _toy.loader(40, 0), _toy.loader(16, 1))
