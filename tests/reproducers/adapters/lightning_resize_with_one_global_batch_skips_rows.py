#!/usr/bin/env python
"""The batch size is 8 // ranks, so a step has 8 rows. 2 ranks are pre-empted amid an epoch.

On 1 rank it must finish that epoch's 24 steps. With `--control` it resumes on 2.
"""

import os
import time

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    saved = os.path.abspath("saved")
    Job(DRIFTSUM_CHECKPOINTS=saved, FAULT="preempt 0 step 5")
    job = Job(ranks=2 if CONTROL else 1, DRIFTSUM_CHECKPOINTS=saved).must_work()
    verdict(job.last("steps") != 24, f"the epoch ended after {job.last('steps')} steps for 24")

import _toy
import lightning
import torch


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        time.sleep("FAULT" in os.environ and self.global_step >= 5)
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
trainer = _toy.lightning_trainer(max_epochs=1)
trainer.fit(Module(), torch.utils.data.DataLoader(_toy.rows(192, 0), 8 // trainer.world_size))
report(steps=trainer.global_step)
