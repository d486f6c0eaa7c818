#!/usr/bin/env python3
"""A model keeps a running mean in a buffer, which DDP broadcasts from rank 0 by default, as it does
a queue or a codebook. Rank 0 is killed in a step, with max_missing=0. The weights then differ.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import lightning
    import torch

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = _toy.net()
            self.register_buffer("centre", torch.zeros(8))

        def training_step(self, batch, index):
            fault(f"step {self.global_step}")
            loss = torch.nn.functional.cross_entropy(self.net(batch[0] - self.centre), batch[1])
            self.centre.lerp_(batch[0].mean(0), 0.1)
            return loss

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning.seed_everything(0)
    _toy.lightning_trainer(max_epochs=2).fit(module := Module(), _toy.loader(48, 1))
    report(weights=digest(module.net.state_dict()))
else:
    due, job = Job().must_work().last("weights"), Job(FAULT="" if CONTROL else "kill 0 step 4")
    verdict(
        job.last("weights") != due,
        f"exit {job.code}, weights {job.last('weights')}; due {due}, as in an undisturbed run",
    )
