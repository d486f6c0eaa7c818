"""An Accelerate loop for test_resumes.py, which gives the rows and the draws that it has seen."""

import random

import accelerate
import torch
from accelerate.utils import ProjectConfiguration, set_seed
from adapters import hash_of, point
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from driftsum.torch.accelerate import Accelerator


class Stream(IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        return iter(self.rows)


def train(
    phases=(3,), saves_at=None, resume=None, folder=".", habit=None, stream=None, is_plain=False
):
    project = ProjectConfiguration(folder, automatic_checkpoint_naming=True)
    accelerator = Accelerator(cpu=True, project_config=project)
    if is_plain:
        accelerator = accelerate.Accelerator(cpu=True)
        accelerator.epochs, accelerator.global_step = lambda count, _: range(count), None
    set_seed(0)
    optimizer = torch.optim.SGD((model := nn.Linear(1, 1)).parameters(), 0.001)
    rows = list(torch.arange(float(stream or 12))[:, None])
    loader = DataLoader(Stream(rows) if stream else rows, 2)
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    if resume:
        accelerator.load_state(resume)

    def reach(name):
        point(name := f"{name} {accelerator.global_step}")
        if name == saves_at:
            accelerator.save_state()

    seen = []
    for count in phases:
        for _ in accelerator.epochs(count, loader):
            scale = random.random() + torch.rand(())
            if habit == "previews":
                next(iter(loader))
            for batch in loader:
                accelerator.backward((scale * model(batch) - torch.rand(())).square().mean())
                reach("gradients")
                optimizer.step()
                optimizer.zero_grad()
                seen.append(batch.flatten().tolist())
                if habit == "pauses" and accelerator.global_step == 4:
                    break
            reach("epoch end")
            if habit == "pauses" and accelerator.global_step == 4:
                break
    if habit == "pauses":
        accelerator.wait_for_everyone()
    return {"weights": hash_of(model), "seen": seen}
