"""Scripts for test_options.py, which draw nothing in training, and take any option."""

import csv
import dataclasses
import inspect
import os
from pathlib import Path

import lightning
import lightning_script
import torch
import trainer_script
import transformers
from adapters import first_weights, hash_of
from lightning.pytorch import callbacks
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.strategies import DDPStrategy
from torch.utils.data import DataLoader

from driftsum.torch import hf
from driftsum.torch.lightning import Strategy

_ARGUMENTS = {
    "GradientAccumulationScheduler": [{0: 1, 1: 3}],
    "ThroughputMonitor": [lambda batch: len(batch[0])],
    "OnExceptionCheckpoint": ["."],
    "StochasticWeightAveraging": [0.1],
    "ModelPruning": ["l1_unstructured"],
}


class Model(lightning_script.Model):
    @property
    def backbone(self):
        return self.layers[0]

    def configure_optimizers(self):
        optimizers, schedulers = super().configure_optimizers()
        return optimizers, schedulers[:1]


def under_lightning(is_plain, **options):
    lightning.seed_everything(0)
    strategy, helpers = Strategy(), []
    if is_plain:
        strategy = DDPStrategy(cluster_environment=TorchElasticEnvironment())
        options["devices"] = 3
        del lightning_script.Model.prepare_data
    if name := options.pop("callbacks", None):
        helpers.append(getattr(callbacks, name)(*_ARGUMENTS.get(name, ())))
    settings = {"accumulate_grad_batches": 2, "gradient_clip_val": 0.5, "max_epochs": 3}
    if not options.get("barebones"):
        settings |= {"logger": CSVLogger("."), "log_every_n_steps": 1}
    if "min_epochs" in options:
        helpers.append(callbacks.EarlyStopping("val_loss", min_delta=9, patience=1))
    trainer = lightning.Trainer(
        strategy=strategy, accelerator="cpu", callbacks=helpers, **settings | options
    )
    dtype = torch.float64 if options.get("precision") == "64-true" else torch.float32
    pairs = [(x.to(dtype), y) for x, y in lightning_script.PAIRS]
    loaders = DataLoader(pairs[:30], 2), DataLoader(pairs[30:], 2)
    trainer.fit(model := Model(False, 0.3, ""), *loaders)
    test = trainer.test(model, loaders[1], verbose=False)
    strategy.barrier()
    rows = []
    for file in Path().rglob("metrics.csv"):
        for row in csv.DictReader(file.read_text().splitlines()):
            figures = {name: float(it) for name, it in row.items() if it and not _is_measured(name)}
            # A record may come twice.
            rows += [figures] * (
                figures not in rows and len(figures.keys() - {"step", "epoch"}) > 0
            )
    files = sorted(str(it) for it in Path().rglob("*.ckpt"))
    return model, {"steps": trainer.global_step, "test": test, "rows": rows, "files": files}


def _is_measured(name):
    return "DeviceStats" in name or name.startswith(("train/", "validate/", "test/"))


def under_trainer(is_plain, **options):
    def collate(rows):
        words = torch.stack([it["input_ids"] for it in rows])
        labels = words.masked_fill(words < 8, -100)
        return {"input_ids": words, "labels": labels}

    def accuracy(result, compute_result=True):
        guesses = result.predictions
        for batch in guesses if isinstance(guesses, list) else [guesses]:
            seen.extend(int((torch.as_tensor(it).argmax(-1) % 2).sum()) for it in batch)
            kinds.add(type(batch).__name__)
        figures = {"rows": len(seen), "hits": sum(seen), "has_lists": "list" in kinds}
        if compute_result:
            seen.clear()
        return figures

    seen, kinds = [], set()
    torch.manual_seed(0)
    drops = dict.fromkeys(("resid_pdrop", "embd_pdrop", "attn_pdrop"), 0.0)
    sizes = {"vocab_size": 32, "n_positions": 8, "n_embd": 8, "n_layer": 1, "n_head": 1}
    model = transformers.GPT2LMHeadModel(transformers.GPT2Config(**sizes, **drops))
    settings = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "logging_steps": 1}
    settings |= {"per_device_train_batch_size": 2, "per_device_eval_batch_size": 3}
    settings |= {"gradient_accumulation_steps": 2, "learning_rate": 0.05, "max_grad_norm": 0.5}
    settings |= {"use_cpu": True, "dataloader_pin_memory": False, "remove_unused_columns": False}
    settings |= {"optim": "sgd", "num_train_epochs": 2}
    rows = [{"input_ids": it} for it in trainer_script.ROWS]
    trainer = (transformers.Trainer if is_plain else hf.Trainer)(
        model,
        transformers.TrainingArguments("out", **settings | options),
        collate,
        rows[:30],
        rows[30:],
        compute_metrics=accuracy,
        callbacks=[trainer_script.Points()],
    )
    trainer.train()
    trainer.accelerator.wait_for_everyone()
    return model, {
        "history": list(map(trainer_script.figures_of, trainer.state.log_history)),
        "best": trainer.state.best_model_checkpoint,
        "checkpoints": sorted(os.listdir("out")),
    }


def names_of(framework):
    if framework == "lightning":
        return {*inspect.signature(lightning.Trainer).parameters, *callbacks.__all__}
    return {it.name for it in dataclasses.fields(transformers.TrainingArguments)}


def train(framework, is_plain=False, only_lists=False, **options):
    if only_lists:
        return names_of(framework)
    model, result = globals()[f"under_{framework}"](is_plain, **options)
    return result | {"weights": hash_of(model), "first weights": first_weights(model)}
