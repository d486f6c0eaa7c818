#!/usr/bin/env python
"""A module halves its loss's weight after each validation that is not its best so far.

`best` and `best_name` are None until the first validation, at whose end rank 1 is killed. That is
made again, and must not be compared with its own first try. With `--control` the module has no
`best_name`.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due, got = Job().must_work(), Job(FAULT="kill 1 validated 0").must_work()
    right, seen = due.last("final"), got.last("final")
    verdict(seen != right, f"setbacks and weights are {seen}, and {right} in an undisturbed run")

import _toy
import lightning
import torch

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()
        self.best, self.best_name, self.setbacks = None, None, 0

    def training_step(self, batch, index):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1]) / 2**self.setbacks

    def validation_step(self, batch, index):
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.log("val_loss", loss, sync_dist=True)

    def on_validation_epoch_end(self):
        loss = self.trainer.callback_metrics["val_loss"].item()
        fault(f"validated {self.current_epoch}")
        if self.best is None or loss < self.best:
            self.best = loss
            if not CONTROL:
                self.best_name = f"epoch {self.current_epoch}"
        else:
            self.setbacks += 1

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False, num_sanity_val_steps=0)
trainer.fit(module := Module(), _toy.loader(40, 0), _toy.loader(16, 1))
report(final=[module.setbacks, digest(module.state_dict())])
