#!/usr/bin/env python
"""`should_stop` is set while gradients accumulate, as `max_time` does. No fault.

Plain Lightning then validates, and saves the best model. The port does neither.
"""

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    due, got = Job("gloo").must_work(), Job()
    ends = [(it.code, it.all("validated"), it.last("saved")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, validations and files: {ends[1]} for {ends[0]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net
from lightning.pytorch.callbacks import ModelCheckpoint


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = net()

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def on_train_batch_end(self, outputs, batch, index):
        if (self.current_epoch, index) == (1, 5 if CONTROL else 4):
            self.trainer.should_stop = True

    def validation_step(self, batch):
        self.log("loss", self.training_step(batch), sync_dist=True)

    def on_validation_end(self):
        report(validated=self.global_step)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
trainer = lightning_trainer(
    max_epochs=3,
    accumulate_grad_batches=2,
    num_sanity_val_steps=0,
    callbacks=[ModelCheckpoint(OUT / "best", monitor="loss")],
)
trainer.fit(Module(), loader(64, 0), loader(64, 0))
report(saved=sorted(it.name for it in (OUT / "best").glob("*.ckpt")))
