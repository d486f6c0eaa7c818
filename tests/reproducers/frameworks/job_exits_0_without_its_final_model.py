#!/usr/bin/env python3
"""The tutorial's settings. Rank 0 is killed near the end, and its replacement needs 65 s to start,
as with a large model. The others finish, but model.save_pretrained() writes only on rank 0. So the
trained weights are saved nowhere, and the launcher exits with 0.
"""

import os
import time

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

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
        def on_step_begin(self, args, state, control, **_):
            fault(f"step {state.global_step}")

    args = TrainingArguments(
        "out", use_cpu=True, per_device_train_batch_size=4, save_strategy="no", disable_tqdm=True
    )
    time.sleep(65 if (OUT / "struck0").exists() else 0)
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
    trainer.train()
    model.save_pretrained("final")
    trainer.accelerator.wait_for_everyone()
    report(is_saved=os.path.exists("final/model.safetensors"))
else:
    job = Job(ranks=3, FAULT="" if CONTROL else "kill 0 step 10", DRIFTSUM_MAX_MISSING=1)
    is_saved = any(job.all("is_saved", None))
    verdict(
        job.code == 0 and not is_saved,
        f"exit {job.code}, and the final model is saved: {is_saved}; due the model, or an exit "
        "with an error",
    )
