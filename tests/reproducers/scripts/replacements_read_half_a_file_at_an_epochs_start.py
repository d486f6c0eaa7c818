#!/usr/bin/env python
"""At each epoch's start rank 0 writes a file, which all read after a barrier.

Ranks 0 and 1 die together, as with their host. Rank 1's replacement comes to the barrier while
rank 0's has written half. With `--control` no rank is killed.
"""

import os
import time

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    faults = "" if CONTROL else "kill 0 together;kill 1 together"
    jobs = [Job(ranks=3, FRAMEWORK=it, FAULT=faults) for it in ("lightning", "trainer")]
    ends = [(it.code, it.last("read", 1)) for it in jobs]
    verdict(ends != [(0, "whole")] * 2, f"exit codes, and what rank 1 has read: {ends}")

import _toy
import torch

RANK = int(os.environ["RANK"])
IS_REPLACEMENT = (OUT / f"struck{RANK}").exists()
net = _toy.net()


def wait_for(mark):
    """Bounded, since the writer waits in vain for a reader that a barrier holds."""
    end = time.monotonic() + 40
    while not (OUT / mark).exists() and time.monotonic() < end:
        time.sleep(0.02)


def begin_epoch(barrier):
    file = OUT / "rows"
    if RANK == 0:
        file.write_text("half")
        if IS_REPLACEMENT:
            (OUT / "is writing").touch()
            wait_for("has read")
        file.write_text("whole")
    elif IS_REPLACEMENT:
        wait_for("is writing")
    barrier()
    report(read=file.read_text())
    if IS_REPLACEMENT:
        (OUT / "has read").touch()


def begin_step(step):
    if step == 2 and RANK < 2:
        (OUT / f"has come {RANK}").touch()
        wait_for(f"has come {1 - RANK}")
        fault("together")


def with_lightning():
    import lightning

    class Module(lightning.LightningModule):
        def on_train_epoch_start(self):
            begin_epoch(self.trainer.strategy.barrier)

        def training_step(self, batch):
            begin_step(self.global_step)
            return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    (module := Module()).net = net
    _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False).fit(module, _toy.loader(48, 0))


def with_trainer():
    trainer_class = _toy.trainer_class()
    from transformers import TrainerCallback, TrainingArguments

    class Callback(TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            begin_epoch(trainer.accelerator.wait_for_everyone)

        def on_step_begin(self, args, state, control, **_):
            begin_step(state.global_step)

    class Model(torch.nn.Sequential):
        def forward(self, x, labels):
            return {"loss": torch.nn.functional.cross_entropy(super().forward(x), labels)}

    options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
    arguments = TrainingArguments(OUT / "output", num_train_epochs=1, **options)
    rows = [{"x": x, "labels": y} for x, y in _toy.rows(96, 0)]
    trainer = trainer_class(Model(net), arguments, train_dataset=rows, callbacks=[Callback()])
    trainer.train()


globals()[f"with_{os.environ['FRAMEWORK']}"]()
