#!/usr/bin/env python3
"""A model that draws random numbers while it is evaluated, as ViT-MAE does for its masks, with a
kill in one evaluation and max_missing=0. The repeat draws other numbers, so eval_loss differs, and
with it the best checkpoint and the scheduler's course."""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import torch

    Trainer = _toy.trainer_class()
    from transformers import (
        TrainerCallback,
        TrainingArguments,
        ViTMAEConfig,
        ViTMAEForPreTraining,
        set_seed,
    )

    class Faults(TrainerCallback):
        def on_prediction_step(self, args, state, control, **_):
            fault(f"evaluation {state.global_step}")

    set_seed(0)
    images = [{"pixel_values": it} for it in torch.randn(64, 3, 8, 8)]
    small = dict(hidden_size=8, num_hidden_layers=1, num_attention_heads=2, intermediate_size=8)
    model = ViTMAEForPreTraining(
        ViTMAEConfig(
            image_size=8, patch_size=2, **small, **{f"decoder_{k}": v for k, v in small.items()}
        )
    )
    args = TrainingArguments(
        "out",
        use_cpu=True,
        per_device_train_batch_size=4,
        per_device_eval_batch_size=2,
        num_train_epochs=4,
        learning_rate=1e-4,
        label_names=["pixel_values"],
        eval_strategy="epoch",
        save_strategy="epoch",
        load_best_model_at_end=True,
        disable_tqdm=True,
        lr_scheduler_type="reduce_lr_on_plateau",
        lr_scheduler_kwargs={"patience": 0},
    )
    trainer = Trainer(
        model, args, train_dataset=images[:48], eval_dataset=images[48:], callbacks=[Faults()]
    )
    trainer.train()
    losses = [round(it["eval_loss"], 4) for it in trainer.state.log_history if "eval_loss" in it]
    report(
        end={
            "eval_loss": losses,
            "best": trainer.state.best_global_step,
            "weights": digest(model.state_dict()),
        }
    )
else:
    due, job = Job().must_work().last("end"), Job(FAULT="" if CONTROL else "kill 1 evaluation 12")
    verdict(
        job.last("end") != due,
        f"exit {job.code}, {job.last('end')}; due {due}, as in an undisturbed run",
    )
