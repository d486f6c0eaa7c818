#!/usr/bin/env python
"""A callback begins to watch the weights' drift at step 4, and then sets two attributes from None.

Rank 1 is killed in that step. Its undo must not put back only one of them. With `--control` the
kill comes one step later.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if not ROLE:
    got = Job(FAULT=f"kill 1 step {4 + CONTROL}").must_work()
    steps = got.all("broken", None)
    verdict(steps, f"steps in which the callback has a reference, and `since` is None: {steps}")

import _toy
import lightning
import torch

torch.manual_seed(0)


class Drift(lightning.Callback):
    def __init__(self):
        self.reference, self.since = None, None

    def on_train_batch_start(self, trainer, module, *_):
        if trainer.global_step < 4:
            return
        weights = torch.nn.utils.parameters_to_vector(module.parameters()).detach()
        if self.reference is None:
            self.reference, self.since = weights, trainer.global_step
        if self.since is None:
            # A script would end here with TypeError, in every process that takes part.
            return report(broken=trainer.global_step)
        steps = trainer.global_step - self.since + 1
        print("drift for each step:", (weights - self.reference).norm().item() / steps)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False, callbacks=[Drift()])
trainer.fit(Module(), _toy.loader(96, 0))
