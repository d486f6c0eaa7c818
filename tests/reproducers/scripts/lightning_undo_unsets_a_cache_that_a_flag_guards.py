#!/usr/bin/env python
"""A module makes two constants at its first step, and a flag says that it has. Both were None.

Rank 1 is killed in that step. The repeated step must have the constants: a script that didn't
look would raise a `TypeError`, in every new process. With `--control` there is no kill.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="" if CONTROL else "kill 1 step 0").must_work()
    lacking = job.all("lacking", rank=None)
    verdict(lacking, f"steps in which the flag was set and the constants were None: {lacking}")

import _toy
import lightning
import torch

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        self.is_ready, self.positions, self.scale = False, None, None

    def training_step(self, batch, index):
        x, y = batch
        if self.is_ready and (self.scale is None or self.positions is None):
            report(lacking=self.global_step)
            self.is_ready = False
        if not self.is_ready:
            self.positions, self.scale = torch.linspace(0, 1, x.shape[1]), x.shape[1] ** -0.5
            self.is_ready = True
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(x * self.scale + self.positions), y)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


module = Module()
_toy.lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module, _toy.loader(40, 0))
