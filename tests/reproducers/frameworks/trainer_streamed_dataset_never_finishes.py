#!/usr/bin/env python3
"""No fault. A streamed data set of three files, on two ranks. The plain Trainer deals its batches
out evenly. The adapter gives one rank two files and the other one, so their epochs end at different
steps. It needs the package `datasets`. The control has two files.
"""

import importlib.util

from _job import CONTROL, ROLE, Job, give_up, report, verdict

if ROLE:
    import _toy
    import datasets

    Trainer = _toy.trainer_class()
    from transformers import GPT2Config, GPT2LMHeadModel, TrainingArguments, set_seed

    def read(files):
        for first in (32 * file + it for file in files for it in range(32)):
            yield {key: [(first + it) % 16 for it in range(8)] for key in ["input_ids", "labels"]}

    stream = datasets.IterableDataset.from_generator(
        read, gen_kwargs={"files": [0, 1] if CONTROL else [0, 1, 2]}
    )
    set_seed(0)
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
        "out",
        use_cpu=True,
        per_device_train_batch_size=4,
        max_steps=12,
        save_strategy="no",
        disable_tqdm=True,
    )
    trainer = Trainer(model, args, train_dataset=stream)
    report(steps=trainer.train().global_step)
    trainer.accelerator.end_training()
elif not importlib.util.find_spec("datasets"):
    give_up("this needs `pip install datasets`")
else:
    due, job = (
        Job("gloo").must_work().last("steps"),
        Job(flags=("--restart", "--max-restarts", "2"), limit=100, DRIFTSUM_TIMEOUT="40s"),
    )
    error = next(
        (it.partition("Error: ")[2][:90] for it in job.log.splitlines() if "ConfigError: " in it),
        None,
    )
    verdict(
        job.last("steps") != due,
        f"exit {job.code}, steps {job.last('steps')}, error {error!r}; due {due} steps, as on Gloo",
    )
