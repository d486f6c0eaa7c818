#!/usr/bin/env python
"""A module centres its outputs by a running buffer, under Lightning's `EMAWeightAveraging`.

A new rank 0 gets its own buffer back, but rank 1's average of it, which ends in the final model.
With `--control` no rank is killed.
"""

import os

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 0 step 8")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.register_buffer("centre", torch.zeros(3))

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        outputs = self.net(batch[0])
        loss = criterion(outputs - self.centre, batch[1])
        self.centre.lerp_(outputs.detach().mean(0), 0.1)
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


average = lightning.pytorch.callbacks.EMAWeightAveraging(decay=0.8)
callbacks = [] if os.environ.get("NO_AVERAGE") else [average]
module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False, callbacks=callbacks)
trainer.fit(module, _toy.loader(96, 0))
report(end=digest(module.state_dict()))
