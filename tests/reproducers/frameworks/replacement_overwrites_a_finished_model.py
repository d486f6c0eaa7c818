#!/usr/bin/env python3
"""A cross-validation trains three models in turn. Rank 0 is killed during the third.

Its replacement runs the lines after the first train() again, with a model that it has never
trained. It overwrites the first model's saved figures, its trainer_state.json and its exported
weights.
"""

import json
from pathlib import Path

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import gc

    import _toy
    import torch

    Trainer = _toy.trainer_class()
    from safetensors.torch import load_file
    from transformers import (
        GPT2Config,
        GPT2LMHeadModel,
        TrainerCallback,
        TrainingArguments,
        set_seed,
    )

    texts = [
        {"input_ids": it, "labels": it} for it in (torch.arange(8) + torch.arange(48)[:, None]) % 16
    ]

    def train(fold):
        class Faults(TrainerCallback):
            def on_step_begin(self, args, state, control, **_):
                fault(f"fold {fold} step {state.global_step}")

        set_seed(fold)
        model = GPT2LMHeadModel(
            GPT2Config(
                vocab_size=16,
                n_positions=8,
                n_embd=16,
                n_layer=1,
                n_head=2,
                bos_token_id=0,
                eos_token_id=0,
            )
        )
        args = TrainingArguments(
            f"fold{fold}",
            use_cpu=True,
            per_device_train_batch_size=4,
            learning_rate=0.03,
            save_strategy="no",
            disable_tqdm=True,
        )
        trainer = Trainer(
            model, args, train_dataset=texts, eval_dataset=texts[:16], callbacks=[Faults()]
        )
        trainer.train()
        trainer.save_state()
        trainer.save_metrics("eval", trainer.evaluate())
        if trainer.is_world_process_zero():
            model.save_pretrained(f"fold{fold}")

    for fold in range(3):
        train(fold)
        gc.collect()
    report(
        files={
            "eval_loss": round(
                json.loads(Path("fold0/eval_results.json").read_text())["eval_loss"], 4
            ),
            "global_step": json.loads(Path("fold0/trainer_state.json").read_text())["global_step"],
            "weights": digest(load_file("fold0/model.safetensors")),
        }
    )
else:
    due, job = Job().must_work().last("files"), Job(FAULT="" if CONTROL else "kill 0 fold 2 step 4")
    saw = job.last("files")
    verdict(
        job.code == 0 and saw != due,
        f"exit {job.code}, the first model's files hold {saw}; due {due}, as they did before the "
        "kill",
    )
