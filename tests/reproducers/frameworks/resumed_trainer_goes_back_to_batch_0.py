#!/usr/bin/env python3
"""A Trainer resumes from its own checkpoint, and rank 0 is killed before the first step."""

import os

from _job import CONTROL, ROLE, Job, digest, fault, give_up, report, verdict

if ROLE:
    import _toy
    import torch

    Trainer = _toy.trainer_class()
    from transformers import (
        GPT2Config,
        GPT2LMHeadModel,
        TrainerCallback,
        TrainingArguments,
        set_seed,
    )

    class Faults(TrainerCallback):
        def on_train_begin(self, args, state, control, **_):
            fault(f"launch {os.environ['LAUNCH']}")

    args = TrainingArguments(
        "out", use_cpu=True, per_device_train_batch_size=4, save_steps=8, disable_tqdm=True
    )
    set_seed(0)
    texts = [
        {"input_ids": it, "labels": it} for it in (torch.arange(8) + torch.arange(48)[:, None]) % 16
    ]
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
    trainer = Trainer(model, args, train_dataset=texts, callbacks=[Faults()])
    trainer.train("out/checkpoint-8" if os.environ["LAUNCH"] == "1" else None)
    report(end={"weights": digest(model.state_dict()), "epoch": trainer.state.epoch})
else:
    job = Job(launches=2, limit=80, FAULT="" if CONTROL else "kill 0 launch 1")
    due, *saw = job.all("end") or give_up(job.log[-1500:])
    verdict(
        job.code != 0 or saw != [due],
        f"exit {job.code}, the resumed run ends with {saw}; due {due}",
    )
