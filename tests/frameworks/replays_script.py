"""For test_barriers.py. At each epoch's start rank 0 writes a file, and all then read it."""

import time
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

# A heal carries neither.
READ, BEGUN = {}, []


def begin_epoch(epoch, barrier):
    """With a barrier that doesn't hold, a reader always comes while the file is half written."""
    file, place = Path("rows"), f"{epoch}" if BEGUN else f"{epoch} first"
    if dist.get_rank() == 0:
        file.write_text("half")
        point(f"half written {place}")
        time.sleep(1)
        file.write_text("whole" * (1 + epoch))
    else:
        time.sleep(0.5)
    barrier()
    READ["rows"] = len(file.read_text())
    BEGUN.append(epoch)


class Net(nn.Linear):
    def forward(self, x, labels):
        point(f"forward {BEGUN[-1]}")
        return {"loss": READ["rows"] * nn.functional.mse_loss(super().forward(x), labels) / 50}


class Module(lightning.LightningModule):
    def on_train_epoch_start(self):
        begin_epoch(self.current_epoch, self.trainer.strategy.barrier)

    def training_step(self, batch):
        return self.net(*batch)["loss"]

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1, 0.9)


def under_lightning(net):
    options = {"logger": False, "enable_checkpointing": False, "max_epochs": 2}
    (module := Module()).net = net
    trainer = lightning.Trainer(strategy=Strategy(), accelerator="cpu", **options)
    trainer.fit(module, DataLoader(PAIRS[:18], 2))


def under_trainer(net):
    class Writer(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            begin_epoch(round(state.epoch), trainer.accelerator.wait_for_everyone)

    arguments = transformers.TrainingArguments("out", 2, 2, use_cpu=True, learning_rate=0.1)
    rows = [{"x": x, "labels": y} for x, y in PAIRS[:18]]
    (trainer := hf.Trainer(net, arguments, train_dataset=rows, callbacks=[Writer()])).train()


def under_accelerate(net, barrier=None):
    accelerator, optimizer = Accelerator(cpu=True), torch.optim.SGD(net.parameters(), 0.1)
    model, optimizer, loader = accelerator.prepare(net, optimizer, DataLoader(PAIRS[:18], 2))
    for epoch in accelerator.epochs(2, loader):
        begin_epoch(epoch, barrier or accelerator.wait_for_everyone)
        for batch in loader:
            accelerator.backward(model(*batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
        point(f"end {epoch}")


def under_distributed(net):
    under_accelerate(net, dist.barrier)


def train(framework):
    torch.manual_seed(0)
    globals()[f"under_{framework}"](net := Net(8, 1))
    return hash_of(net)
