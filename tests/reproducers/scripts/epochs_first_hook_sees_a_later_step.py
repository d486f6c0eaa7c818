#!/usr/bin/env python
"""A hook sets the loss's smoothing at each epoch's start, from the step that training has reached.

It also saves the weights. A replacement runs that hook in the middle of the epoch.
With `--control` no rank is killed.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    ends = [
        [
            (it.code, it.last("weights"), it.last("files"))
            for name in ("lightning", "trainer")
            for it in [Job(FRAMEWORK=name, FAULT=faults)]
        ]
        for faults in ("", "" if CONTROL else "kill 1 step 5;kill 0 step 7")
    ]
    is_bug = ends[0] != ends[1] or any(code for code, *_ in ends[0])
    verdict(is_bug, f"exit codes, weights and files: {ends[1]} for {ends[0]}")

import _toy
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


def begin_epoch(step):
    criterion.label_smoothing = step / 16
    if os.environ["RANK"] == "0":
        torch.save(net.state_dict(), OUT / f"{step}.pt")


def with_lightning():
    import lightning

    class Module(lightning.LightningModule):
        def on_train_epoch_start(self):
            begin_epoch(self.global_step)

        def training_step(self, batch):
            fault(f"step {self.global_step}")
            return criterion(self.net(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    (module := Module()).net = net
    _toy.lightning_trainer(max_epochs=3, enable_checkpointing=False).fit(module, _toy.loader(32, 0))


def with_trainer():
    trainer_class = _toy.trainer_class()
    from transformers import TrainerCallback, TrainingArguments

    class Callback(TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            begin_epoch(state.global_step)

        def on_step_begin(self, args, state, control, **_):
            fault(f"step {state.global_step}")

    class Model(torch.nn.Sequential):
        def forward(self, x, labels):
            return {"loss": criterion(super().forward(x), labels)}

    options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
    arguments = TrainingArguments(OUT / "output", num_train_epochs=3, **options)
    rows = [{"x": x, "labels": y} for x, y in _toy.rows(64, 0)]
    trainer_class(Model(net), arguments, train_dataset=rows, callbacks=[Callback()]).train()


globals()[f"with_{os.environ['FRAMEWORK']}"]()
files = {it.name: digest(torch.load(it)) for it in sorted(OUT.glob("*.pt"))}
report(weights=digest(net.state_dict()), files=files)
