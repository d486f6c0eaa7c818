#!/usr/bin/env python
"""A callback clips by a running mean of the gradients' norm, which is in its `state_dict`.

It updates that tensor in place before the optimizer's step, and an abort doesn't put it back.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 clipped 2")
    ends = [(it.code, it.last("mean"), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, mean and weights: {ends[1]} for {ends[0]}")

import lightning
import torch
from _toy import lightning_trainer, loader, net


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = net()

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


class Clipping(lightning.Callback):
    def __init__(self):
        self.mean = torch.zeros(())

    def on_before_optimizer_step(self, trainer, module, optimizer):
        self.mean.lerp_(torch.nn.utils.get_total_norm([it.grad for it in module.parameters()]), 0.1)
        torch.nn.utils.clip_grad_norm_(module.parameters(), self.mean.item())
        fault(f"clipped {trainer.global_step}")

    def state_dict(self):
        return {"mean": self.mean}

    def load_state_dict(self, state):
        self.mean = state["mean"]


lightning.seed_everything(0)
module, clipping = Module(), Clipping()
trainer = lightning_trainer(max_epochs=2, enable_checkpointing=False, callbacks=[clipping])
trainer.fit(module, loader(32, 0))
report(mean=clipping.mean.item(), weights=digest(module.state_dict()))
