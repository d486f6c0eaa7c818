#!/usr/bin/env python
"""A callback raises a dropout's rate whenever the stage differs from the last that it has set.

A heal gives a replacement the job's `stage`, so it must give it the rate too. One kill strikes in
the step that raises it. With `--control` no rank is killed.
"""

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 2;kill 0 step 5")
    ends = [(it.code, it.all("rate", None), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, ranks' rates and weights: {ends[1]} for {ends[0]}")

import _toy
import torch

trainer_class = _toy.trainer_class()
from transformers import TrainerCallback, TrainingArguments  # noqa: E402

torch.manual_seed(0)
net, dropout = _toy.net(), torch.nn.Dropout(0)


class Stages(TrainerCallback):
    stage = 0

    def on_step_begin(self, args, state, control, **_):
        if state.global_step // 2 != self.stage:
            self.stage = state.global_step // 2
            dropout.p += 0.1
        fault(f"step {state.global_step}")


class Model(torch.nn.Sequential):
    def forward(self, x, labels):
        return {"loss": torch.nn.functional.cross_entropy(super().forward(x), labels)}


options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
arguments = TrainingArguments(OUT / "output", num_train_epochs=1, **options)
rows = [{"x": x, "labels": y} for x, y in _toy.rows(128, 0)]
trainer_class(Model(dropout, net), arguments, train_dataset=rows, callbacks=[Stages()]).train()
report(rate=dropout.p, weights=digest(net.state_dict()))
