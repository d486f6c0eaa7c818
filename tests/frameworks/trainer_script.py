"""A Hugging Face script for test_trainer.py. An epoch has 5 batches a rank, so 3 training steps."""

import json
import os
from pathlib import Path

import torch
import transformers
from adapters import first_weights, hash_of, point
from transformers import (
    GPT2Config,
    GPT2LMHeadModel,
    Seq2SeqTrainer,
    TrainerCallback,
    TrainingArguments,
)

from driftsum.torch import hf

# The first save would make this table, which takes every rank a second.
transformers.conversion_mapping.get_checkpoint_conversion_mapping("gpt2")
ROWS = list(torch.randint(32, (47, 8), generator=torch.Generator().manual_seed(0)))
# Low words may get no label. With equal numbers of labels, all weights of batches give one mean.
ROWS[30:] = [it.clamp(min=8) for it in ROWS[30:]]


class Stream(torch.utils.data.IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        return (self.rows[it] for it in torch.randperm(len(self.rows)))


class Points(TrainerCallback):
    """Each event is a point, and rank 0 writes its logs to a file."""

    def __init__(self):
        def passing(event):
            def hook(args, state, control, **_):
                point(f"{event} {state.global_step}")

            return hook

        for event in vars(TrainerCallback):
            if event.startswith("on_") and event != "on_log":
                setattr(self, event, passing(event.removeprefix("on_")))

    def on_log(self, args, state, control, logs, **_):
        if state.is_world_process_zero:
            with open("logged", "a") as file:
                print(json.dumps(figures_of(logs | {"step": state.global_step})), file=file)


def figures_of(record):
    return {name: it for name, it in record.items() if "time" not in name and "second" not in name}


def train(is_plain=False, is_random=True, streams=False, resume=None, **options):
    def collate(rows):
        words = torch.stack(rows)
        is_skipped = torch.rand(words.shape) < 0.3 if is_random else words < 8
        is_skipped[:, 0] = True
        return {"input_ids": words, "labels": words.masked_fill(is_skipped, -100)}

    def accuracy(result):
        guesses = result.predictions.argmax(-1)
        return {"rows": len(guesses), "hits": (guesses[:, :-1] == result.label_ids[:, 1:]).sum()}

    bases, arguments = [transformers.Trainer if is_plain else hf.Trainer], TrainingArguments
    if options.pop("is_seq2seq", False):
        bases, arguments = [Seq2SeqTrainer, *bases], transformers.Seq2SeqTrainingArguments

    class Trainer(*bases):
        def _save(self, *arguments, **options):
            super()._save(*arguments, **options)
            point(f"half saved {self.state.global_step if self.is_in_train else 'at last'}")

    torch.manual_seed(0)
    drops = dict.fromkeys(("resid_pdrop", "embd_pdrop", "attn_pdrop"), 0.1 * is_random)
    config = GPT2Config(vocab_size=32, n_positions=8, n_embd=8, n_layer=1, n_head=1, **drops)
    callbacks = [Points(), *options.pop("callbacks", ())]
    if patience := options.pop("patience", None):
        callbacks.append(transformers.EarlyStoppingCallback(patience))
    settings = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "logging_steps": 1}
    settings |= {"per_device_train_batch_size": 2, "per_device_eval_batch_size": 3}
    settings |= {"gradient_accumulation_steps": 2, "learning_rate": 0.05, "max_grad_norm": 0.5}
    settings |= {"use_cpu": True, "dataloader_pin_memory": False, "remove_unused_columns": False}
    wrap = Stream if streams else list
    trainer = Trainer(
        model := GPT2LMHeadModel(config),
        arguments("out", **settings | options),
        collate,
        wrap(ROWS[:30]),
        wrap(ROWS[30:]),
        compute_metrics=accuracy,
        callbacks=callbacks,
    )
    trainer.train(resume)
    trainer.save_model("final")
    trainer.accelerator.wait_for_everyone()
    return {
        "weights": hash_of(model),
        "first weights": first_weights(model),
        "saved": hash_of(GPT2LMHeadModel.from_pretrained("final")),
        "history": list(map(figures_of, trainer.state.log_history)),
        "best": trainer.state.best_model_checkpoint,
        "checkpoints": sorted(os.listdir("out")),
        "logged": list(map(json.loads, Path("logged").read_text().splitlines())),
    }
