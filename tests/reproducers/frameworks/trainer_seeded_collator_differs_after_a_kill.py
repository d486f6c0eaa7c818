#!/usr/bin/env python3
"""Masked language modelling with transformers' own DataCollatorForLanguageModeling(seed=42). The
guide says to set the seeds, but this one makes a kill change the weights, with max_missing=0.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import torch

    Trainer = _toy.trainer_class()
    from transformers import (
        BertConfig,
        BertForMaskedLM,
        BertTokenizer,
        DataCollatorForLanguageModeling,
        TrainerCallback,
        TrainingArguments,
        set_seed,
    )

    class Faults(TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            fault(f"step {state.global_step}")

    set_seed(0)
    words = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", *"abcdefghijk"]
    collator = DataCollatorForLanguageModeling(
        BertTokenizer({it: at for at, it in enumerate(words)}), mlm_probability=0.4, seed=42
    )
    texts = [
        {"input_ids": it}
        for it in (5 + (torch.arange(8) + torch.arange(48)[:, None]) % 11).tolist()
    ]
    model = BertForMaskedLM(
        BertConfig(
            vocab_size=16,
            hidden_size=8,
            num_hidden_layers=1,
            num_attention_heads=2,
            intermediate_size=8,
        )
    )
    args = TrainingArguments(
        "out", use_cpu=True, per_device_train_batch_size=4, save_strategy="no", disable_tqdm=True
    )
    Trainer(model, args, collator, texts, callbacks=[Faults()]).train()
    report(weights=digest(model.state_dict()))
else:
    calm, job = Job(), Job(FAULT="" if CONTROL else "kill 1 step 8")
    if calm.was_refused:
        verdict(False, "refused before any fault")
    due = calm.must_work().last("weights")
    verdict(
        job.last("weights") != due,
        f"exit {job.code}, weights {job.last('weights')}; due {due}, as in an undisturbed run",
    )
