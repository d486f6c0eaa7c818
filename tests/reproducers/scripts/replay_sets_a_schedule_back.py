#!/usr/bin/env python
"""A callback sets a temperature from the step, at each epoch's start and after each step.

A replacement in the middle of an epoch must train with the job's. With `--control` none is killed.
"""

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 5")
    ends = [(it.code, it.all("temperature", 1)[-3:], it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, temperatures and weights: {ends[1]} for {ends[0]}")

import _toy
import torch

trainer_class = _toy.trainer_class()
from transformers import TrainerCallback, TrainingArguments  # noqa: E402


class Anneal(TrainerCallback):
    def on_step_end(self, args, state, control, model, **_):
        model.temperature = 2 - state.global_step / 8

    on_epoch_begin = on_step_end

    def on_step_begin(self, args, state, control, model, **_):
        fault(f"step {state.global_step}")
        report(temperature=model.temperature)


class Model(torch.nn.Sequential):
    def forward(self, x, labels):
        logits = super().forward(x) / self.temperature
        return {"loss": torch.nn.functional.cross_entropy(logits, labels)}


torch.manual_seed(0)
net = _toy.net()
options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
arguments = TrainingArguments(OUT / "output", num_train_epochs=1, **options)
rows = [{"x": x, "labels": y} for x, y in _toy.rows(128, 0)]
trainer_class(Model(net), arguments, train_dataset=rows, callbacks=[Anneal()]).train()
report(weights=digest(net.state_dict()))
