#!/usr/bin/env python
"""A first `fit` averages the weights, in a callback that has the checkpoint's two hooks.

A second trains on the labels of that, and a rank is killed there. Its replacement replays the first
`fit`, and gets no average from that. With `--control` no rank is killed.
"""

import copy

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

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
        checkpoint["average"] = self.net.state_dict()

    def on_load_checkpoint(self, trainer, module, checkpoint):
        self.net.load_state_dict(checkpoint["average"])


class Module(lightning.LightningModule):
    def training_step(self, batch):
        fault(f"step {self.global_step}")
        return criterion(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


def fit(loader, **options):
    module = Module()
    module.net = net
    _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False, **options).fit(module, loader)


fit(_toy.loader(64, 0), callbacks=[average := Average()])
x = _toy.rows(96, 1).tensors[0]
labelled = torch.utils.data.TensorDataset(x, average.net(x).detach().softmax(1))
fit(torch.utils.data.DataLoader(labelled, batch_size=4))
report(end=digest(net.state_dict()))
