"""An Accelerate script with several calls of `epochs`, for test_phases.py."""

import random
from pathlib import Path

import torch
from accelerate.utils import set_seed
from adapters import hash_of, point
from torch import nn
from torch.utils.data import DataLoader

from driftsum.torch.accelerate import Accelerator


def train(phases, folder, resume=None, leaves_out=False, is_numbered=False, stops=False):
    """Each of `phases` is a count and a number of rows. `resume` is a pattern for checkpoints."""
    accelerator = Accelerator(cpu=True)
    set_seed(0)
    optimizer = torch.optim.SGD((model := nn.Linear(1, 1)).parameters(), 0.001, momentum=0.5)
    model, optimizer = accelerator.prepare(model, optimizer)
    loaders = {
        rows: accelerator.prepare(DataLoader(torch.arange(float(rows))[:, None], 2, shuffle=True))
        for rows in sorted({rows for _, rows in phases})
    }
    first = 0
    if saved := sorted(Path(folder).glob(resume)) if resume else []:
        accelerator.load_state(saved[-1])
        first = int(saved[-1].name[0]) if leaves_out else 0
        first += leaves_out == "what has ended" and int(saved[-1].name[2]) + 1 == phases[first][0]
    for phase, (count, rows) in list(enumerate(phases))[first:]:
        if stops and phase:
            accelerator.load_state(Path(folder, f"{phase - 1}-0"))
        number = phase if is_numbered else None
        for epoch in accelerator.epochs(count, loaders[rows], phase=number):
            scale = random.random()
            for batch in loaders[rows]:
                accelerator.backward((scale * model(batch) - torch.rand(())).square().mean())
                point(f"gradients {accelerator.global_step}")
                optimizer.step()
                optimizer.zero_grad()
            accelerator.save_state(Path(folder, f"{phase}-{epoch}"))
            point(f"saved {phase}-{epoch}")
            if stops and epoch == 1:
                break
    return accelerator.global_step, hash_of(model)
