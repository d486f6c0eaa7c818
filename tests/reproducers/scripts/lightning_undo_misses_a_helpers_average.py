#!/usr/bin/env python
"""A callback keeps an average in a helper object, and saves it by the checkpoint's two hooks.

Rank 0 is killed after the optimizer's step. That is made again, and the average takes it twice.
With `--control` no rank is killed.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 0 after step 6")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Average:
    def __init__(self):
        self.shadow = {name: it.clone() for name, it in net.state_dict().items()}

    def update(self):
        for name, it in net.state_dict().items():
            self.shadow[name].lerp_(it, 0.1)


class Callback(lightning.Callback):
    def __init__(self):
        self.average = Average()

    def on_train_batch_end(self, trainer, *_):
        self.average.update()
        fault(f"after step {trainer.global_step}")

    def on_save_checkpoint(self, trainer, module, checkpoint):
        checkpoint["average"] = self.average.shadow

    def on_load_checkpoint(self, trainer, module, checkpoint):
        self.average.shadow = {name: it.clone() for name, it in checkpoint["average"].items()}


callback = Callback()


class Module(lightning.LightningModule):
    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = criterion(self.net(batch[0]), batch[1])
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False, callbacks=[callback])
trainer.fit(module, _toy.loader(96, 0))
report(end=digest(callback.average.shadow))
