"""Lightning scripts whose state is in plain attributes. An epoch has 5 training steps."""

import lightning
import torch
from adapters import hash_of, point
from lightning_script import PAIRS
from torch import nn
from torch.utils.data import DataLoader

from driftsum.torch.lightning import Strategy


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer, self.criterion = nn.Linear(8, 2), nn.CrossEntropyLoss()

    def training_step(self, batch):
        return self.criterion(self.layer(batch[0]), batch[1])

    def on_before_optimizer_step(self, _):
        point(f"gradients {self.global_step}")

    def validation_step(self, batch):
        point(f"validation {self.global_step}")

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.3)

    def steer(self, figure):
        self.optimizers().param_groups[0]["lr"] *= 1 - float(figure) / 100

    def result(self):
        return None


class Averages(Model):
    """Its hooks keep an average of the weights, which changes places with them for a validation."""

    saves = 0

    def on_fit_start(self):
        self.others = {name: it.detach().clone() for name, it in self.named_parameters()}

    def on_train_batch_start(self, *_):
        for name, it in self.named_parameters():
            self.others[name].lerp_(it.detach(), 0.1)

    def swap(self):
        for name, it in self.named_parameters():
            own = it.data.clone()
            it.data.copy_(self.others[name])
            self.others[name].copy_(own)

    on_validation_start = on_validation_end = swap

    def on_save_checkpoint(self, checkpoint):
        Averages.saves += 1
        checkpoint["others"] = self.others

    def on_load_checkpoint(self, checkpoint):
        self.others = checkpoint["others"]

    def result(self):
        return [it.tolist() for it in self.others.values()]


def train(model, counts_saves=False):
    lightning.seed_everything(0)
    options = {"logger": False, "enable_checkpointing": False, "num_sanity_val_steps": 0}
    trainer = lightning.Trainer(strategy=Strategy(), accelerator="cpu", max_epochs=3, **options)
    trainer.fit(module := globals()[model](), DataLoader(PAIRS[:30], 2), DataLoader(PAIRS[30:], 6))
    return module.saves if counts_saves else (hash_of(module), module.result())
