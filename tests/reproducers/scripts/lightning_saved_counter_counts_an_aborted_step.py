#!/usr/bin/env python
"""An abort doesn't undo what a module keeps by `on_save_checkpoint`, or a data module's state.

Here a count of batches weighs the loss, as in a warm-up. Both are in Lightning's checkpoint.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 2")
    ends = [(it.code, it.last("counts"), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, counts and weights: {ends[1]} for {ends[0]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.batches = net(), 0

    def training_step(self, batch):
        self.batches += 1
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1]) * self.batches / 8

    def on_save_checkpoint(self, checkpoint):
        checkpoint["batches"] = self.batches

    def on_load_checkpoint(self, checkpoint):
        self.batches = checkpoint["batches"]

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


class Data(lightning.LightningDataModule):
    rows = 0

    def train_dataloader(self):
        return loader(32, 0)

    def on_after_batch_transfer(self, batch, dataloader_idx):
        self.rows += len(batch[0])
        return batch

    def state_dict(self):
        return {"rows": self.rows}

    def load_state_dict(self, state):
        self.rows = state["rows"]


lightning.seed_everything(0)
module, data = Module(), Data()
lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module, data)
report(counts=[module.batches, data.rows], weights=digest(module.state_dict()))
