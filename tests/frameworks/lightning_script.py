"""A Lightning script for test_lightning.py. An epoch has 5 batches a rank, so 3 training steps."""

import csv
import os
from pathlib import Path

import lightning
import torch
import torchmetrics
from adapters import first_weights, hash_of, point
from lightning.pytorch import callbacks
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.plugins.io import TorchCheckpointIO
from lightning.pytorch.strategies import DDPStrategy
from torch import nn
from torch.utils.data import DataLoader

from driftsum.torch.lightning import Strategy

ROWS = torch.randn(47, 8, generator=torch.Generator().manual_seed(0))
PAIRS = [(it, (it[0] * it[1] > 0).long()) for it in ROWS]


class Model(lightning.LightningModule):
    def __init__(self, is_random, rate, habit):
        super().__init__()
        self.save_hyperparameters()
        hidden = [nn.BatchNorm1d(8), nn.Dropout(0.2)] if is_random else []
        self.layers = nn.Sequential(nn.Linear(8, 8), *hidden, nn.Tanh(), nn.Linear(8, 2))
        self.train_hits = torchmetrics.Accuracy("multiclass", num_classes=2)
        self.hits = self.train_hits.clone()
        self.outputs = []

    def point(self, name):
        point(f"{name} {self.global_step}")

    def prepare_data(self):
        pass

    def training_step(self, batch, index):
        self.point("second batch" if index % 2 else "first batch")
        loss = nn.functional.cross_entropy(guesses := self.layers(batch[0]), batch[1])
        self.log("loss", loss, on_epoch=True, sync_dist=True)
        self.log("own_loss", loss, logger=False)
        self.train_hits(guesses, batch[1])
        self.log("train_hits", self.train_hits, on_epoch=True, logger=False)
        return loss

    def on_before_optimizer_step(self, optimizer):
        self.point("gradients")

    def on_train_batch_end(self, *_):
        self.point("batch end")

    def on_train_epoch_start(self):
        self.point("epoch start")
        self.optimizers().param_groups[0]["weight_decay"] *= 1.5

    def on_train_epoch_end(self):
        self.point("epoch end")
        if self.hparams.habit == "gathers in a hook":
            torch.distributed.all_gather_object([None] * self.trainer.world_size, 0)

    def validation_step(self, batch, index):
        if index:
            self.point(self.trainer.state.stage.value)
        loss = nn.functional.cross_entropy(guesses := self.layers(batch[0]), batch[1])
        self.log("val_loss", loss, sync_dist="doesn't sync" not in self.hparams.habit)
        self.log("val_rows", float(len(guesses)), sync_dist=True, reduce_fx="sum")
        self.hits.update(guesses, batch[1])
        self.log("val_hits", self.hits)
        self.outputs.append(loss)

    def on_validation_epoch_end(self):
        losses = torch.stack(self.outputs)
        if self.hparams.habit == "gathers":
            losses = self.all_gather(losses)
        self.log("val_mean", losses.mean(), sync_dist=True)
        self.outputs.clear()

    test_step, on_test_epoch_end = validation_step, on_validation_epoch_end

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), self.hparams.rate, 0.9, weight_decay=1e-3)
        each_step = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.8, patience=0)
        return [optimizer], [
            {"scheduler": each_step, "interval": "step"},
            {"scheduler": plateau, "monitor": "loss_epoch"},
        ]


class Files(TorchCheckpointIO):
    def save_checkpoint(self, checkpoint, path, storage_options=None):
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).write_text("half")
        point(f"half saved {checkpoint['global_step']}")
        super().save_checkpoint(checkpoint, path)


def train(
    is_plain=False,
    is_random=True,
    rate=0.3,
    habit="",
    monitor="val_loss",
    resume=None,
    **options,
):
    lightning.seed_everything(0)
    strategy = Strategy()
    if is_plain:
        strategy = DDPStrategy(cluster_environment=TorchElasticEnvironment())
        options["devices"] = 3
        del Model.prepare_data
    model = Model(is_random, rate, habit)
    model.automatic_optimization = habit != "optimizes by hand"
    helpers = [
        callbacks.EarlyStopping(monitor, min_delta=9, patience=5),
        callbacks.ModelCheckpoint(monitor="val_loss", save_top_k=2, save_last=True),
        callbacks.ModelCheckpoint("steps", every_n_train_steps=4, save_top_k=-1),
    ]
    helpers += [callbacks.WeightAveraging()] * ("averages" in habit)
    settings = {"accumulate_grad_batches": 2, "gradient_clip_val": 0.5, "max_epochs": 3}
    trainer = lightning.Trainer(
        strategy=strategy,
        accelerator="cpu",
        callbacks=helpers,
        plugins=[Files()],
        logger=CSVLogger("."),
        log_every_n_steps=1,
        **settings | options,
    )
    loaders = DataLoader(PAIRS[:30], 2, shuffle=True), DataLoader(PAIRS[30:], 2)
    trainer.fit(model, *loaders, ckpt_path=resume)
    result = {"weights": hash_of(model), "first weights": first_weights(model)}
    if resume:
        return result
    (result["test"],) = trainer.test(dataloaders=loaders[1], ckpt_path="best", verbose=False)
    strategy.barrier()
    with open("lightning_logs/version_0/metrics.csv") as file:
        rows = [{k: float(v) for k, v in it.items() if v} for it in csv.DictReader(file)]
    return result | {
        "steps": trainer.global_step,
        "best": os.path.relpath(trainer.checkpoint_callback.best_model_path),
        "files": sorted(str(it) for it in Path().rglob("*.ckpt")),
        "rows": rows,
    }
