"""Trains a small model and saves it, by any version: `python recipe.py FOLDER`, as one replica.

Beside the checkpoint it writes `expected.json`, with all that a rank held at the save.
"""

import json
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn, optim
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

import driftsum.torch


class Model(nn.Module):
    """Training changes one unsaved buffer, grows a second, deletes a third and thaws a layer."""

    def __init__(self):
        super().__init__()
        self.first, self.norm, self.last = nn.Linear(2, 2), nn.BatchNorm1d(2), nn.Linear(2, 2)
        self.first.requires_grad_(False)
        self.length = 1
        for name in ("calls", "table", "warming"):
            self.register_buffer(name, torch.ones(1), persistent=False)

    def forward(self, iteration):
        self.calls += 1
        if iteration == 1:
            self.length, self.table = 3, torch.arange(3.0)
            del self.warming
        rows = torch.arange(6.0).view(3, 2).add(iteration).sin()
        return self.last(self.norm(self.first(rows))).pow(3).sum()


class Tokens:
    def __init__(self):
        self.values = {}

    def state_dict(self):
        return self.values

    def load_state_dict(self, values):
        self.values = values


class Training:
    def __init__(self, seed):
        torch.manual_seed(seed)
        self.model, self.tokens = Model(), Tokens()
        if (size := dist.get_world_size()) > 1:
            names = ("replicate", "shard")
            fully_shard(self.model, mesh=init_device_mesh("cpu", (1, size), mesh_dim_names=names))
        self.optimizer = optim.AdamW(self.model.parameters(), lr=0.1)
        self.scheduler = optim.lr_scheduler.StepLR(self.optimizer, 2)
        state = [self.scheduler, self.tokens]
        self.replica = driftsum.torch.Replica(
            self.model, self.optimizer, update=self.update, state=state
        )

    def update(self):
        self.optimizer.step()
        self.scheduler.step()
        self.tokens.values = {"seen": torch.tensor([7 * self.scheduler.last_epoch])}

    def train(self, count):
        for iteration in self.replica.iterations(count):
            self.model(iteration).backward()

    def held(self):
        model = self.model
        unsaved = {name: model._buffers.get(name) for name in ("calls", "table")}
        return plain(
            {
                "iteration": self.replica.iteration,
                "model": model.state_dict(),
                "optimizer": self.optimizer.state_dict(),
                "state": [self.scheduler.state_dict(), self.tokens.values],
                "unsaved buffers": unsaved,
                "trained": [it.requires_grad for it in model.parameters()],
                "attributes": [model.length, hasattr(model, "warming")],
            }
        )


def plain(thing):
    def listed(tensor):
        return (tensor.full_tensor() if isinstance(tensor, DTensor) else tensor).tolist()

    return json.loads(json.dumps(thing, default=listed))


if __name__ == "__main__":
    comm, folder = driftsum.torch.init_process_group(), Path(sys.argv[1])
    (training := Training(seed=0)).train(1)
    training.model.first.requires_grad_(True)
    training.train(3)
    assert training.replica.save_checkpoint(folder)
    expected = training.held()
    if comm.rank == 0:
        (folder / "expected.json").write_text(json.dumps(expected) + "\n")
    dist.barrier()
    dist.destroy_process_group()
