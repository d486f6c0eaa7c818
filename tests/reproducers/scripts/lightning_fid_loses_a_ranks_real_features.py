#!/usr/bin/env python
"""A module computes an FID with `reset_real_features=False`, and gives it real rows only once.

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
from torchmetrics.image.fid import FrechetInceptionDistance

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        features = torch.nn.Flatten()
        features.num_features = 3
        self.fid = FrechetInceptionDistance(features, reset_real_features=False)

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        return loss

    def validation_step(self, batch, index):
        if self.current_epoch == 0:
            self.fid.update(batch[0][:, :3], real=True)
        self.fid.update(self.net(batch[0]), real=False)

    def on_train_epoch_end(self):
        report(figures={"epoch": self.current_epoch, "fid": self.fid.compute().item()})
        self.fid.reset()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False, num_sanity_val_steps=0)
trainer.fit(Module(), _toy.loader(40, 0), _toy.loader(16, 1))
