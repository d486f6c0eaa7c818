#!/usr/bin/env python3
"""Between two fits, all change the weights by a file that a killed rank 0 has half written."""

from pathlib import Path

from _job import CONTROL, PORT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job(PORT).must_work().last("weights")
    job = Job(PORT, FAULT="" if CONTROL else "kill 0 row 4")
    verdict(
        job.code == "no end" or job.last("weights") not in (due, None),
        f"exit {job.code}, rank 1 read {job.all('rows', 1)} rows of 8, weights "
        f"{job.last('weights')} for {due}",
    )

import _toy
import lightning
import torch


class Module(lightning.LightningModule):
    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


lightning.seed_everything(0)
(module := Module()).net = _toy.net()
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(module, _toy.loader(32, 0))
if trainer.is_global_zero:
    with open("rows", "w", buffering=1) as file:
        for index in range(8):
            fault(f"row {index}")
            print(index, file=file)
trainer.strategy.barrier()
report(rows=(rows := len(Path("rows").read_text().split())))
with torch.no_grad():
    next(module.parameters()).mul_(rows / 16)
_toy.lightning_trainer(max_epochs=1, enable_checkpointing=False).fit(module, _toy.loader(32, 1))
report(weights=digest(module.state_dict()))
