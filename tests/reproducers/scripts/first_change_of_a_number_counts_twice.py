#!/usr/bin/env python
"""A module halves its loss's weight after every sixth step. Rank 0 is killed just after the first.

That step is made again, but the replacement keeps the halved weight, and halves it again.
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


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight = 1.0

    def training_step(self, batch):
        return self.weight * criterion(self.net(batch[0]), batch[1])

    def on_train_batch_end(self, *_):
        if self.global_step % 6 == 0:
            self.weight /= 2
        fault(f"after step {self.global_step}")

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(module, _toy.loader(96, 0))
report(end=[module.weight, digest(net.state_dict())])
