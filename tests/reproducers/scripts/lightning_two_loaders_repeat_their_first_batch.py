#!/usr/bin/env python
"""A module trains from a dictionary of two loaders. There is no fault.

An epoch must give it the rows that it gets on Gloo. With `--control` it has only the first loader.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    right, seen = (it.must_work().all("rows") for it in (Job("gloo"), Job(flags=())))
    verdict(seen != right, f"rank 0's batches are {seen}, and on Gloo {right}")

import _toy
import lightning
import torch
from torch.utils.data import DataLoader

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(1, 1)

    def training_step(self, batch, index):
        rows = batch if CONTROL else torch.cat([batch["a"], batch["b"]])
        report(rows=rows.tolist())
        return self.net(rows[:, None] / 100).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


a, b = (DataLoader(range(first, first + 16), batch_size=2) for first in (0, 100))
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(Module(), a if CONTROL else {"a": a, "b": b})
