"""A tiny job for the Hugging Face Trainer."""

import time

import _toy
import torch
from _job import digest, fault, report

Trainer = _toy.trainer_class()
import transformers  # noqa: E402


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Sequential(torch.nn.Dropout(0.1), _toy.net())

    def forward(self, x, labels):
        return {
            "loss": torch.nn.functional.cross_entropy(logits := self.net(x), labels),
            "logits": logits,
        }


class Faults(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        time.sleep(0.15)
        fault(f"step {state.global_step}")


def rows(count, seed):
    return [{"x": x, "labels": y} for x, y in _toy.rows(count, seed)]


def train(count, resume=None, callbacks=(), **options):
    transformers.set_seed(0)
    usual = dict(
        use_cpu=True,
        per_device_train_batch_size=4,
        learning_rate=0.01,
        save_strategy="no",
        report_to=[],
        disable_tqdm=True,
    )
    trainer = Trainer(
        Model(),
        transformers.TrainingArguments("out", **usual | options),
        train_dataset=rows(count, 1),
        eval_dataset=rows(21, 2),
        callbacks=[Faults(), *callbacks],
    )
    trainer.train(resume)
    state = trainer.state
    report(
        weights=digest(trainer.model.state_dict()),
        epochs=round(state.epoch, 2),
        steps=state.global_step,
        best=state.best_global_step,
        rate=trainer.optimizer.param_groups[0]["lr"],
    )
