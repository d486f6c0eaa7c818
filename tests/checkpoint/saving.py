"""A tiny model whose checkpoints say when they were saved, and a way to strike during a save."""

import sys
import threading
import warnings

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import MEMORY
from torch import nn, optim
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from driftsum.torch import Replica

FILE_EVENTS = ("open", "os.mkdir", "os.scandir", "os.rename", "os.remove", "os.rmdir")


def before_each_file_operation(action):
    """Calls `action(event, path)` from now on, on each thread, but not for its own operations."""
    inside = threading.local()

    def hook(event, arguments):
        if event in FILE_EVENTS and not getattr(inside, "is_set", False):
            inside.is_set = True
            try:
                action(event, str(arguments[0]))
            finally:
                inside.is_set = False

    sys.addaudithook(hook)


def counter(**options):
    """A replica, and a function that trains it. Each weight equals the number of updates."""
    model, size = nn.Linear(4, 4, bias=False), MEMORY.comm.replica_size
    if size > 1:
        names, shape = ("replicate", "shard"), (dist.get_world_size() // size, size)
        fully_shard(model, mesh=init_device_mesh("cpu", shape, mesh_dim_names=names))
    model.weight.data.zero_()
    replica = Replica(model, optim.SGD(model.parameters(), lr=1), **options)
    return replica, lambda count: replica.run(count, lambda _: step(model))


def step(model):
    (-model(torch.ones(4)).sum()).backward()


def saved_weights(folder):
    """The distinct values of a `counter`'s checkpoint, as PyTorch alone reads it."""
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        state = {"model": {"weight": torch.zeros(4, 4)}}
        dcp.load(state, checkpoint_id=folder, no_dist=True)
    return sorted(set(state["model"]["weight"].flatten().tolist()))
