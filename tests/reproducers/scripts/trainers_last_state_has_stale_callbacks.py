#!/usr/bin/env python
"""Rank 0 is killed after the Trainer's only checkpoint. `save_state` must write what it had noted.

With `--control` no rank is killed.
"""

import json

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 0 step 6")
    ends = [(it.code, it.last("callbacks")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and `stateful_callbacks`: {ends[1]} for {ends[0]}")

import _toy
import torch

trainer_class = _toy.trainer_class()
from transformers import TrainerCallback, TrainingArguments  # noqa: E402
from transformers.trainer_callback import ExportableState  # noqa: E402


class Counting(TrainerCallback, ExportableState):
    steps = 0

    def state(self):
        return {"args": {}, "attributes": {"steps": self.steps}}

    def on_step_begin(self, args, state, control, **_):
        fault(f"step {state.global_step}")
        self.steps += 1


class Model(torch.nn.Sequential):
    def forward(self, x, labels):
        return {"loss": torch.nn.functional.cross_entropy(super().forward(x), labels)}


class Once(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        control.should_save = state.global_step == 3


torch.manual_seed(0)
options = {"use_cpu": True, "report_to": [], "disable_tqdm": True, "save_strategy": "no"}
arguments = TrainingArguments(OUT / "output", num_train_epochs=1, **options)
rows = [{"x": x, "labels": y} for x, y in _toy.rows(128, 0)]
callbacks = [Counting(), Once()]
trainer = trainer_class(Model(_toy.net()), arguments, train_dataset=rows, callbacks=callbacks)
trainer.train()
trainer.save_state()
if trainer.is_world_process_zero():
    saved = json.loads((OUT / "output/trainer_state.json").read_text())
    report(callbacks=saved["stateful_callbacks"])
