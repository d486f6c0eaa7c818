#!/usr/bin/env python
"""A module counts in a large array, and its checkpoint hooks keep the part that is in use.

Rank 1 is killed in step 6. The survivor's undo must take that step out of the counts. With
`--control` the hook saves the whole array.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="kill 1 step 6").must_work()
    ends = job.last("rows", 0), job.last("rows", 1)
    verdict(ends != (48, 48), f"the rows that each rank has counted: {ends} for (48, 48)")

import _toy
import lightning
import numpy as np
import torch

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.counts, self.used = _toy.net(), np.zeros(100_000, np.int64), 0

    def training_step(self, batch, index):
        self.used = max(self.used, int(batch[1].max()) + 1)
        np.add.at(self.counts, batch[1].numpy(), 1)
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def on_save_checkpoint(self, checkpoint):
        checkpoint["counts"] = torch.tensor(self.counts if CONTROL else self.counts[: self.used])

    def on_load_checkpoint(self, checkpoint):
        self.counts[:], self.used = 0, len(checkpoint["counts"])
        self.counts[: self.used] = checkpoint["counts"].numpy()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(module := Module(), _toy.loader(96, 0))
report(rows=int(module.counts.sum()))
