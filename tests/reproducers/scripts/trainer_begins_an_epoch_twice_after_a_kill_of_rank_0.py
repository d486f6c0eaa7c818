#!/usr/bin/env python
"""A callback counts the epochs as they begin, for the loss. Rank 0 is killed at an epoch's end.

The survivor goes back one step, and runs `on_epoch_begin` again for the epoch that it is in. The
control kills rank 1.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due, got = Job().must_work(), Job(FAULT=f"kill {int(CONTROL)} end 8")
    ends = [(it.code, it.last("epochs"), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, epochs begun and weights: {ends[1]} for {ends[0]}")

import _toy
import torch
import transformers
from transformers.trainer_callback import ExportableState

Trainer = _toy.trainer_class()


class Annealing(transformers.TrainerCallback, ExportableState):
    epochs = 0

    def state(self):
        return {"args": {}, "attributes": {"epochs": self.epochs}}

    def on_epoch_begin(self, *_, **others):
        self.epochs += 1

    def on_epoch_end(self, arguments, state, *_, **others):
        fault(f"end {state.global_step}")


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()

    def forward(self, x):
        return {"loss": (self.net(x) - 1 / annealing.epochs).square().mean()}


arguments = transformers.TrainingArguments(
    "out",
    use_cpu=True,
    report_to=[],
    save_strategy="no",
    num_train_epochs=3,
    per_device_train_batch_size=4,
    learning_rate=0.01,
)
torch.manual_seed(0)
model, annealing = Model(), Annealing()
data = [{"x": x} for x, _ in _toy.rows(32, 0)]
Trainer(model, arguments, train_dataset=data, callbacks=[annealing]).train()
report(epochs=annealing.epochs, weights=digest(model.state_dict()))
