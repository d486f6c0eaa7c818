"""A tiny Lightning module."""

import _toy
import lightning
import torch
from _job import fault


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.backbone, self.head = (
            torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Dropout(0.1)),
            _toy.net(),
        )

    def loss(self, batch):
        return torch.nn.functional.cross_entropy(self.head(self.backbone(batch[0])), batch[1])

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        return self.loss(batch)

    def configure_optimizers(self):
        return torch.optim.Adam([it for it in self.parameters() if it.requires_grad], 0.05)
