#!/usr/bin/env python
"""A callback sets the loss's smoothing whenever the stage differs from the last that it has set.

The stage follows from the step, so a new process would put itself right, as at a resume. But a
heal gives it the job's `stage`, and not the setting. With `--control` no rank is killed.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 5")
    ends = [(it.code, sorted(it.all("smoothing", None)), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, ranks' smoothing and weights: {ends[1]} for {ends[0]}")

import _toy
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Stages:
    stage = 0

    def follow(self, step):
        if step // 4 != self.stage:
            self.stage = step // 4
            criterion.label_smoothing = 0.3 * self.stage
        fault(f"step {step}")


def with_lightning():
    import lightning

    class Callback(Stages, lightning.Callback):
        def on_train_batch_start(self, trainer, *_):
            self.follow(trainer.global_step)

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return self.criterion(self.net(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    module = Module()
    module.net, module.criterion = net, criterion
    options = {"max_epochs": 1, "enable_checkpointing": False, "callbacks": [Callback()]}
    _toy.lightning_trainer(**options).fit(module, _toy.loader(64, 0))


def with_trainer():
    trainer_class = _toy.trainer_class()
    from transformers import TrainerCallback, TrainingArguments

    class Callback(Stages, TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            self.follow(state.global_step)

    class Model(torch.nn.Sequential):
        def forward(self, x, labels):
            return {"loss": criterion(super().forward(x), labels)}

    options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
    arguments = TrainingArguments(OUT / "output", num_train_epochs=1, **options)
    rows = [{"x": x, "labels": y} for x, y in _toy.rows(128, 0)]
    trainer_class(Model(net), arguments, train_dataset=rows, callbacks=[Callback()]).train()


globals()[f"with_{os.environ.get('FRAMEWORK', 'lightning')}"]()
report(smoothing=criterion.label_smoothing, weights=digest(net.state_dict()))
