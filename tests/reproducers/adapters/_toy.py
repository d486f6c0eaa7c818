"""A tiny task, and each framework in its plain and its ported form."""

import torch
from _job import ROLE
from torch import nn
from torch.utils.data import DataLoader, TensorDataset


def rows(count, seed):
    x = torch.randn(count, 8, generator=torch.Generator().manual_seed(seed))
    return TensorDataset(x, x[:, :3].argmax(1))


def loader(count, seed, **options):
    return DataLoader(rows(count, seed), batch_size=4, **options)


def net():
    return nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 3))


def accelerator(**options):
    if ROLE == "driftsum":
        from driftsum.torch.accelerate import Accelerator

        return Accelerator(cpu=True, **options)
    from accelerate import Accelerator

    plain = Accelerator(cpu=True, **options)
    plain.epochs, plain.evaluate = lambda count, _: range(count), lambda function: function()
    return plain


def lightning_trainer(**options):
    import lightning

    if ROLE == "driftsum":
        from driftsum.torch.lightning import Strategy
    else:
        from lightning.pytorch.strategies import DDPStrategy as Strategy
    strategy = Strategy()
    import os

    quiet = dict(logger=False, enable_progress_bar=False, enable_model_summary=False)
    return lightning.Trainer(
        accelerator="cpu",
        devices=int(os.environ["WORLD_SIZE"]),
        strategy=strategy,
        **quiet | options,
    )


def trainer_class():
    if ROLE == "driftsum":
        from driftsum.torch.hf import Trainer
    else:
        from transformers import Trainer
    return Trainer
