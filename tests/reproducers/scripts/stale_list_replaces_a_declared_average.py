#!/usr/bin/env python
"""A callback averages the weights in a list of tensors, which its `state_dict` holds.

It loads them in place. The heal then puts the list's copy from the first step in their stead.
With `--control` no rank is killed.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 0 step 6")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Average(lightning.Callback):
    def on_train_epoch_start(self, *_):
        if not self.shadow:
            self.shadow = [it.detach().clone() for it in net.parameters()]

    def __init__(self):
        self.shadow = []

    def on_train_batch_end(self, *_):
        for mean, it in zip(self.shadow, net.parameters(), strict=True):
            mean.lerp_(it.detach(), 0.1)

    def state_dict(self):
        return {"shadow": self.shadow}

    def load_state_dict(self, state):
        self.shadow = self.shadow or [it.clone() for it in state["shadow"]]
        for mean, it in zip(self.shadow, state["shadow"], strict=False):
            mean.copy_(it)


average = Average()


class Module(lightning.LightningModule):
    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = criterion(self.net(batch[0]), batch[1])
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False, callbacks=[average])
trainer.fit(module, _toy.loader(96, 0))
report(end=digest(dict(enumerate(average.shadow))))
