#!/usr/bin/env python
"""A module logs each class's accuracy through torchmetrics' `ClasswiseWrapper`. There is no fault.

It must train, with Gloo's figures. With `--control` it has the same metric without the wrapper.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    due, got = Job("gloo").must_work(), Job(flags=())
    errors = [it for it in got.log.splitlines() if "Error" in it][:1]
    right, seen = due.all("accuracy"), got.all("accuracy")
    verdict(got.code or seen != right, f"exit {got.code} {errors}, with {seen} for {right}")

import _toy
import lightning
import torch
import torchmetrics

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        accuracy = torchmetrics.Accuracy("multiclass", num_classes=3, average=None)
        self.accuracy = accuracy if CONTROL else torchmetrics.ClasswiseWrapper(accuracy)

    def training_step(self, batch, index):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def validation_step(self, batch, index):
        self.accuracy.update(self.net(batch[0]), batch[1])

    def on_validation_epoch_end(self):
        figures = self.accuracy.compute()
        report(accuracy=[round(it.item(), 4) for it in (figures if CONTROL else figures.values())])
        self.accuracy.reset()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=2, enable_checkpointing=False)
trainer.fit(Module(), _toy.loader(40, 0), _toy.loader(32, 1))
