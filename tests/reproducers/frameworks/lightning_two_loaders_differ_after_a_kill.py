#!/usr/bin/env python3
"""Two training loaders, as for labelled and unlabelled rows, with persistent workers and a random
augmentation from the global generator. After a kill with max_missing=0 the weights differ."""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import lightning
    import torch

    class Noisy(torch.utils.data.TensorDataset):
        def __getitem__(self, index):
            x, y = super().__getitem__(index)
            return x + 0.1 * torch.randn(8), y

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = _toy.net()

        def training_step(self, batches, index):
            fault(f"step {self.global_step}")
            return sum(torch.nn.functional.cross_entropy(self.net(x), y) for x, y in batches)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning.seed_everything(0, workers=True)
    loaders = [
        torch.utils.data.DataLoader(
            Noisy(*_toy.rows(48, it).tensors), 4, num_workers=1, persistent_workers=True
        )
        for it in (1, 2)
    ]
    _toy.lightning_trainer(max_epochs=3).fit(module := Module(), loaders)
    report(weights=digest(module.state_dict()))
else:
    due, job = Job().must_work().last("weights"), Job(FAULT="" if CONTROL else "kill 1 step 8")
    verdict(
        job.last("weights") != due,
        f"exit {job.code}, weights {job.last('weights')}; due {due}, as in an undisturbed run",
    )
