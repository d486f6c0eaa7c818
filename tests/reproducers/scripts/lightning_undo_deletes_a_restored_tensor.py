#!/usr/bin/env python
"""A callback's `state_dict` has a count, which begins as its class's tensor and changes in place.

Rank 1 is killed in a step, which must count once. With `--control`, `__init__` makes the tensor.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    count = Job(FAULT="kill 1 step 3").must_work().last("count")
    verdict(count != 8, f"8 steps have been counted as {count}")

import _toy
import lightning
import torch

torch.manual_seed(0)


class Counting(lightning.Callback):
    count = torch.zeros(())

    def __init__(self):
        if CONTROL:
            self.count = torch.zeros(())

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]

    def on_train_batch_start(self, *_):
        self.count.add_(1)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


counting = Counting()
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False, callbacks=[counting])
trainer.fit(Module(), _toy.loader(64, 0))
report(count=counting.count.item())
