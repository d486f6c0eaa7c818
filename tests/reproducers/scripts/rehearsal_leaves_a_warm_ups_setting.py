#!/usr/bin/env python
"""A warm-up counts three steps, and takes the loss's smoothing down to its default in those.

A replacement rehearses a step with a count of 0, and the first step's smoothing stays in force.
With `--control` no rank is killed.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 6")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Module(lightning.LightningModule):
    warm_steps = 0

    def on_train_batch_start(self, *_):
        if self.warm_steps < 3:
            self.warm_steps += 1
            criterion.label_smoothing = 0.3 * (1 - self.warm_steps / 3)

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = criterion(self.net(batch[0]), batch[1])
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(module, _toy.loader(96, 0))
report(end=[criterion.label_smoothing, digest(net.state_dict())])
