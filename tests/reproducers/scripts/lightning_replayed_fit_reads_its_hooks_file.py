#!/usr/bin/env python
"""A first `fit` averages the weights. The checkpoint's hooks keep that in a file of a fixed name.

A second trains on the labels of that, and a rank is killed there. Its replacement replays the first
`fit`, and must read the final average. With `--control` no rank is killed.
"""

import copy

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 10")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Average(lightning.Callback):
    def __init__(self):
        self.net = copy.deepcopy(net)

    def on_train_batch_end(self, *_):
        for mean, it in zip(self.net.parameters(), net.parameters(), strict=True):
            mean.data.lerp_(it.data, 0.1)

    def on_save_checkpoint(self, trainer, module, checkpoint):
        checkpoint["extra"] = torch.ones(2)
        if trainer.is_global_zero:
            torch.save(self.net.state_dict(), OUT / "average.pt")

    def on_load_checkpoint(self, trainer, module, checkpoint):
        self.net.load_state_dict(torch.load(OUT / "average.pt"))


class Module(lightning.LightningModule):
    def training_step(self, batch):
        fault(f"step {self.global_step}")
        return criterion(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


def fit(loader, **options):
    module = Module()
    module.net = net
    _toy.lightning_trainer(max_epochs=1, **options).fit(module, loader)


saver = lightning.pytorch.callbacks.ModelCheckpoint(OUT, every_n_train_steps=5)
fit(_toy.loader(64, 0), callbacks=[average := Average(), saver])
x = _toy.rows(96, 1).tensors[0]
labelled = torch.utils.data.TensorDataset(x, average.net(x).detach().softmax(1))
fit(torch.utils.data.DataLoader(labelled, batch_size=4), enable_checkpointing=False)
report(end=digest(net.state_dict()))
