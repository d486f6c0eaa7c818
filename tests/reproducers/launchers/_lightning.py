"""A Lightning script whose `prepare_data` copies the data to each host's disk."""

import _staging
import lightning
import torch
from _hosts import note

from driftsum.torch.lightning import Strategy


class Task(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(1, 1)

    def prepare_data(self):
        _staging.copy_data()

    def setup(self, stage):
        self.loader = _staging.loader()

    def train_dataloader(self):
        return self.loader

    def training_step(self, batch):
        _staging.pace()
        note(count=self.global_step)
        return self.net(batch).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.01)


torch.manual_seed(0)
_staging.start_beside_the_copier()
quiet = {"logger": False, "enable_progress_bar": False, "enable_checkpointing": False}
layout = {"accelerator": "cpu", "devices": 2, "num_nodes": 2}
lightning.Trainer(strategy=Strategy(), max_epochs=1000, **layout, **quiet).fit(Task())
