#!/usr/bin/env python
"""An epoch's first hook passes two tensors through one scratch file of its rank's own.

A replacement must read back what it has just saved. With `--control` no rank is killed.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 2")
    ends = [(it.code, it.last("read", 1), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, values read and weights: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch


def through_a_file(value):
    torch.save(torch.tensor(value), file := OUT / f"scratch-{os.environ['RANK']}.pt")
    return torch.load(file).item()


class Module(lightning.LightningModule):
    def on_train_epoch_start(self):
        settings["scale"], settings["smoothing"] = map(through_a_file, (2.0, 0.25))
        report(read=settings)

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        logits, smoothing = self.net(batch[0]) * settings["scale"], settings["smoothing"]
        return torch.nn.functional.cross_entropy(logits, batch[1], label_smoothing=smoothing)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


torch.manual_seed(0)
settings = {}
(module := Module()).net = net = _toy.net()
_toy.lightning_trainer(max_epochs=1, enable_checkpointing=False).fit(module, _toy.loader(32, 0))
report(weights=digest(net.state_dict()))
