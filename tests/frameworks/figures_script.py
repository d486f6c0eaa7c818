"""A Lightning script for test_figures.py, which logs after the optimizer's step, 5 an epoch."""

import csv
import datetime
from pathlib import Path

import lightning
import torch
import torchmetrics
from adapters import hash_of, point
from lightning.pytorch import callbacks
from lightning.pytorch.loggers import CSVLogger
from lightning_script import PAIRS
from torch import nn
from torch.utils.data import DataLoader

import driftsum
from driftsum.torch.lightning import Strategy
from driftsum.torch.lightning._progress import FitProgress


def noting_refusals(table):
    """Goes on after each, and leaves a file that names this rank and the figure."""
    figures = {}
    for name in table:
        try:
            figures[name] = table[name]
        except driftsum.Incomplete:
            Path(f"refused {torch.distributed.get_rank()} {name}").touch()
            figures[name] = torch.zeros(())
    return figures


READS = {
    "noting refusals": noting_refusals,
    "itself": lambda it: it,
    "items": lambda it: dict(it.items()),
    "copy": lambda it: it.copy(),
}


class Model(lightning.LightningModule):
    def __init__(self, steers_by, read):
        super().__init__()
        self.layer, self.steers_by, self.read = nn.Linear(8, 2), steers_by, read
        self.logged, self.by_hand = torchmetrics.MeanMetric(), torchmetrics.SumMetric()

    def training_step(self, batch):
        point(f"body {self.global_step}")
        loss = nn.functional.cross_entropy(self.layer(batch[0]), batch[1])
        self.last = loss.item()
        self.logged(self.last)
        self.by_hand.update(self.last)
        self.log("loss", loss, on_step=False, on_epoch=True, sync_dist=True)
        self.log("metric", self.logged, on_step=False, on_epoch=True)
        return loss

    def on_train_batch_end(self, *_):
        point(f"before the log {self.global_step}")
        self.log("of_the_step", self.last, sync_dist=True, prog_bar=True)
        self.log("of_all_steps", self.last, on_step=False, on_epoch=True, sync_dist=True)
        self.log("unsynced", self.last, on_step=False, on_epoch=True, reduce_fx="max")
        assert self.trainer.log_dir
        if "of_the_step" in self.steers_by:
            self.steer(self.trainer.callback_metrics["of_the_step"])

    def on_train_epoch_end(self):
        point(f"epoch end {self.global_step}")
        self.log("of_the_epoch", self.last, sync_dist=True)
        self.log("step", float(self.current_epoch), sync_dist=True)
        self.steer(self.by_hand.compute())
        self.by_hand.reset()
        for name in self.steers_by:
            self.steer(READS[self.read](self.trainer.callback_metrics).get(name))

    def steer(self, figure):
        self.optimizers().param_groups[0]["lr"] *= 1 - figure.item() / 100

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.3)
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, "max", patience=0)
        return [optimizer], [{"scheduler": plateau, "monitor": "loss"}]


def train(steers_by=(), monitor="loss", read="itself", may_repeat=True):
    if not may_repeat:
        # As in an epoch's first hooks, or in a job that replaces no rank.
        FitProgress.has_hooks = lambda _: False
    lightning.seed_everything(0)
    trainer = lightning.Trainer(
        strategy=Strategy(),
        accelerator="cpu",
        callbacks=[
            callbacks.EarlyStopping(monitor),
            callbacks.ModelCheckpoint(monitor="loss"),
            callbacks.ModelCheckpoint("timed", train_time_interval=datetime.timedelta(days=1)),
        ],
        logger=CSVLogger("."),
        log_every_n_steps=1,
        max_epochs=3,
        max_time={"days": 1},
    )
    trainer.fit(model := Model(steers_by, read), DataLoader(PAIRS[:30], 2))
    trainer.strategy.barrier()
    with open("lightning_logs/version_0/metrics.csv") as file:
        rows = list(csv.DictReader(file))
    voids = {(name, int(row["step"])) for row in rows for name, it in row.items() if it == "nan"}
    return hash_of(model), trainer.checkpoint_callback.best_model_score.item(), voids
