#!/usr/bin/env python
"""`training_step` saves the weights whenever their loss is the lowest so far.

A replacement rehearses a step with a best loss of infinity, and saves worse weights over the best.
With `--control` no rank is killed.
"""

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 0 step 7")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Module(lightning.LightningModule):
    best = float("inf")

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = criterion(self.net(batch[0]), batch[1])
        if loss.item() < self.best:
            self.best = loss.item()
            if self.global_rank == 0:
                torch.save({"step": self.global_step, "weights": net.state_dict()}, OUT / "best.pt")
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(module, _toy.loader(64, 0))
report(end=torch.load(OUT / "best.pt")["step"])
