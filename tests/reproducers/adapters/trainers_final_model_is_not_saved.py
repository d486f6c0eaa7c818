#!/usr/bin/env python
"""Rank 0 writes the configuration and then calls `save_model`, while rank 1 is in a barrier.

No fault. The folder must then have the weights. With `--control` it calls only `save_model`.
"""

import time

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    job = Job().must_work()
    files = job.last("files")
    verdict("model.safetensors" not in files, f"exit {job.code}, and the folder has {files}")

import _toy
import torch

Trainer = _toy.trainer_class()
import transformers  # noqa: E402

transformers.set_seed(0)
config = transformers.GPT2Config(vocab_size=16, n_embd=8, n_layer=1, n_head=2, n_positions=8)
texts = [{"input_ids": it, "labels": it} for it in torch.randint(16, (16, 8)).tolist()]
args = transformers.TrainingArguments("out", use_cpu=True, save_strategy="no", disable_tqdm=True)
trainer = Trainer(transformers.GPT2LMHeadModel(config), args, train_dataset=texts)
trainer.train()
if trainer.is_world_process_zero():
    time.sleep(2)  # Such as generating a few samples.
    if not CONTROL:
        config.save_pretrained(OUT / "final")
    trainer.save_model(OUT / "final")
torch.distributed.barrier()
report(files=sorted(it.name for it in (OUT / "final").iterdir()))
