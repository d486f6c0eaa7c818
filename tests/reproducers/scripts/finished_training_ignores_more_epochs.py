#!/usr/bin/env python
"""A job trains one epoch to its end, and is started again for two, from `DRIFTSUM_CHECKPOINTS`.

Under each framework it must train the second. With `--control` there is no such checkpoint.
"""

import os
import time

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    saves = {} if CONTROL else {"DRIFTSUM_CHECKPOINTS": "saved", "DRIFTSUM_CHECKPOINT_EVERY": 0.001}
    steps = {
        it: Job(launches=2, FRAMEWORK=it, **saves).all("steps")
        for it in ("trainer", "lightning", "accelerate")
    }
    verdict(any(it != [4, 8] for it in steps.values()), f"the steps after each launch: {steps}")

import _toy
import torch

epochs = 1 + int(os.environ["LAUNCH"])


def let_it_save(*_, **__):
    """So that the last checkpoint is of the training's end."""
    time.sleep(1)


def with_trainer():
    trainer_class = _toy.trainer_class()
    from transformers import TrainerCallback, TrainingArguments

    class Model(torch.nn.Linear):
        def forward(self, x):
            return {"loss": super().forward(x).square().mean()}

    class Pace(TrainerCallback):
        on_epoch_end = on_train_end = let_it_save

    options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
    arguments = TrainingArguments(OUT / "output", num_train_epochs=epochs, **options)
    rows = [{"x": torch.ones(1)}] * 64
    trainer = trainer_class(Model(1, 1), arguments, train_dataset=rows, callbacks=[Pace()])
    return trainer.train(resume_from_checkpoint=epochs > 1).global_step


def with_lightning():
    import lightning

    class Module(lightning.LightningModule):
        on_train_epoch_end = on_train_end = let_it_save

        def training_step(self, batch):
            return self.net(batch[0]).square().mean()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    (module := Module()).net = _toy.net()
    trainer = _toy.lightning_trainer(max_epochs=epochs, enable_checkpointing=False)
    trainer.fit(module, _toy.loader(32, 0))
    return trainer.global_step


def with_accelerate():
    accelerator, model = _toy.accelerator(), _toy.net()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    model, optimizer, loader = accelerator.prepare(model, optimizer, _toy.loader(32, 0))
    for _ in accelerator.epochs(epochs, loader):
        for x, _ in loader:
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
        let_it_save()
    let_it_save()
    return accelerator.global_step


torch.manual_seed(0)
report(steps=globals()[f"with_{os.environ['FRAMEWORK']}"]())
