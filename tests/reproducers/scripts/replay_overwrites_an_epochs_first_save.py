#!/usr/bin/env python
"""At each epoch's start rank 0 saves the weights, in a file that is named by the epoch.

Its replacement in the middle of an epoch must leave that file. With `--control` none is killed.
"""

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 0 step 6")
    ends = [(it.code, it.last("files")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and files: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch


class Module(lightning.LightningModule):
    def on_train_epoch_start(self):
        if self.global_rank == 0:
            torch.save(self.net.state_dict(), OUT / f"{self.current_epoch}.pt")

    def training_step(self, batch):
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


torch.manual_seed(0)
(module := Module()).net = _toy.net()
_toy.lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module, _toy.loader(32, 0))
report(files={it.name: digest(torch.load(it)) for it in sorted(OUT.glob("*.pt"))})
