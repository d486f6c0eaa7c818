#!/usr/bin/env python
"""A module's `on_save_checkpoint` adds a tensor, and writes a side file for `on_load_checkpoint`.

With no fault, that file must be of the last checkpoint's step. The control is plain Lightning.
"""

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    job = Job("gloo" if CONTROL else "driftsum").must_work()
    steps = job.last("steps")
    verdict(steps != [5, 5], f"the checkpoint's and the file's steps: {steps}, {job.all('saved')}")

import lightning
import torch
from _toy import lightning_trainer, loader, net
from lightning.pytorch.callbacks import ModelCheckpoint


class Module(lightning.LightningModule):
    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def on_save_checkpoint(self, checkpoint):
        checkpoint["extra"] = torch.ones(2)
        if self.trainer.is_global_zero:
            report(saved=self.global_step)
            torch.save([self.global_step, self.net.state_dict()], OUT / "adapter.pt")

    def on_load_checkpoint(self, checkpoint):
        self.net.load_state_dict(torch.load(OUT / "adapter.pt")[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
(module := Module()).net = net()
saver = ModelCheckpoint(OUT, every_n_train_steps=5)
lightning_trainer(max_epochs=1, callbacks=[saver]).fit(module, loader(64, 0))
saved = torch.load(saver.best_model_path, weights_only=False)
report(steps=[saved["global_step"], torch.load(OUT / "adapter.pt")[0]])
