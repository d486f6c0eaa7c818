#!/usr/bin/env python
"""A module keeps torchmetrics' `RunningMean` of its loss, and a `MinMaxMetric` of its validation's.

Rank 0 is killed in the second epoch. The figures must be an undisturbed run's. With `--control`
there is no kill.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    due, got = Job().must_work(), Job(FAULT="" if CONTROL else "kill 0 step 7").must_work()
    right, seen = ({it["epoch"]: it for it in job.all("figures")} for job in (due, got))
    wrong = [f"{seen.get(epoch)} for {it}" for epoch, it in right.items() if seen.get(epoch) != it]
    verdict(wrong, f"epochs whose figures differ from an undisturbed run's: {wrong}")

import _toy
import lightning
import torch
import torchmetrics

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        self.recent = torchmetrics.RunningMean(window=4)
        self.mean = torchmetrics.MeanMetric()
        self.extremes = torchmetrics.MinMaxMetric(self.mean)

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.recent.update(loss.detach())
        return loss

    def validation_step(self, batch, index):
        self.extremes.update(torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1]))

    def on_train_epoch_end(self):
        recent, worst = self.recent.compute().item(), self.extremes.compute()["max"].item()
        report(figures={"epoch": self.current_epoch, "recent": recent, "worst": worst})
        self.mean.reset()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False, num_sanity_val_steps=0)
trainer.fit(Module(), _toy.loader(40, 0), _toy.loader(16, 1))
