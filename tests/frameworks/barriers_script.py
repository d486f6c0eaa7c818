"""Two stages of training for test_barriers.py. After each, rank 0 writes a file that all read."""

from pathlib import Path

import lightning
import torch
import torch.distributed as dist
import transformers
from accelerate_script import PAIRS
from adapters import hash_of, point
from torch import nn
from torch.utils.data import DataLoader

from driftsum.torch import hf
from driftsum.torch.accelerate import Accelerator
from driftsum.torch.lightning import Strategy

STAGES = []


class Net(nn.Linear):
    def forward(self, x, labels):
        point(f"forward {len(STAGES)}")
        return {"loss": (1 + sum(STAGES)) * nn.functional.mse_loss(super().forward(x), labels) / 9}


class Module(lightning.LightningModule):
    def training_step(self, batch):
        return self.net(*batch)["loss"]

    def test_step(self, batch):
        self.log("rows", float(len(batch[0])))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1, 0.9)


def under_lightning(net):
    options = {"logger": False, "enable_checkpointing": False, "max_epochs": 1}
    trainer = lightning.Trainer(strategy=Strategy(), accelerator="cpu", **options)
    (module := Module()).net = net
    trainer.fit(module, DataLoader(PAIRS[:30], 2))
    trainer.test(module, DataLoader(PAIRS[:30], 2), verbose=False)
    return trainer.strategy.barrier


def under_trainer(net):
    arguments = transformers.TrainingArguments("out", 2, 1, use_cpu=True, learning_rate=0.1)
    rows = [{"x": x, "labels": y} for x, y in PAIRS[:30]]
    (trainer := hf.Trainer(net, arguments, train_dataset=rows)).train()
    return trainer.accelerator.wait_for_everyone


def under_accelerate(net):
    accelerator, optimizer = Accelerator(cpu=True), torch.optim.SGD(net.parameters(), 0.1)
    model, optimizer, loader = accelerator.prepare(net, optimizer, DataLoader(PAIRS[:30], 2))
    for _ in accelerator.epochs(1, loader):
        for batch in loader:
            accelerator.backward(model(*batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
    return accelerator.wait_for_everyone


def train(framework):
    torch.manual_seed(0)
    net = Net(8, 1)
    for stage in range(2):
        barrier, file = globals()[f"under_{framework}"](net), Path(f"stage {stage}")
        barrier()
        if dist.get_rank() == 0:
            file.write_text("half")
            point(f"half written {stage}")
            file.write_text("whole")
        point(f"before the barrier {stage}")
        barrier()
        STAGES.append(len(file.read_text()))
    return hash_of(net), STAGES
