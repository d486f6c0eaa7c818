"""The rank program of pytorch.md, for model.py's model. It takes the recorder's arguments.

Replicas of several ranks use FSDP2. Those of one use DDP or, with an odd seed, the bare model.
"""

from __future__ import annotations

import os
import random
import time

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import driftsum.torch
from testing.checks.verify.model import MOMENTUM, batch, digest_all, first_weights, rate
from testing.checks.workloads.families import workload
from testing.checks.workloads.recorder import Log, parse_arguments


class Layer(nn.Module):
    def __init__(self, weight):
        super().__init__()
        self.weight = nn.Parameter(torch.from_numpy(weight))

    def forward(self, part):
        self.seen = self.weight.detach().clone().numpy()
        return (self.weight * part).sum()


class Model(nn.Module):
    def __init__(self, replica: int):
        super().__init__()
        self.layers = nn.ModuleList(map(Layer, first_weights(replica)))
        # An aborted pass must not be counted.
        self.register_buffer("passes", torch.zeros((), dtype=torch.int64))

    def forward(self, parts):
        self.passes += 1
        return sum(layer(part) for layer, part in zip(self.layers, parts, strict=True))


def local(tensor):
    return (tensor.to_local() if hasattr(tensor, "to_local") else tensor).detach().clone().numpy()


def join(limits: dict, log: Log):
    """A frozen host may wake before its replacement has started, and keeps its ranks meanwhile."""
    while True:
        try:
            return driftsum.torch.init_process_group(**limits)
        except driftsum.ConfigError as error:
            if " is taken" not in str(error):
                raise
            log("taken", text=repr(error))
            time.sleep(0.5)


def train(options, log: Log) -> None:
    world = int(os.environ["DRIFTSUM_WORLD_SIZE"])
    size = workload(options.seed, world, 1).replica_size
    limits = {"replica_size": size, "max_missing": options.max_missing, "timeout": options.timeout}
    comm = join(limits, log)
    log("start", seed=options.seed, **limits)
    bare = model = Model(comm.replica)
    if size > 1:
        mesh = init_device_mesh("cpu", (world // size, size), mesh_dim_names=("replicate", "shard"))
        for module in [*model.layers, model]:
            fully_shard(module, mesh=mesh)
    elif options.seed % 2 == 0:
        model = DistributedDataParallel(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=1, momentum=MOMENTUM)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, rate)

    def on_commit(commit) -> None:
        weights = list(model.parameters())
        momenta = [optimizer.state[weight]["momentum_buffer"] for weight in weights]
        log(
            "applied",
            number=commit.iteration,
            iteration=commit.iteration + 1,
            members=[rank for rank in range(world) if rank // size in commit.replicas],
            missing=[rank for rank in range(world) if rank // size not in commit.replicas],
            seen=digest_all([layer.seen for layer in bare.layers]),
            state=digest_all([local(tensor) for tensor in weights + momenta]),
            passes=int(bare.passes),
        )

    replica = driftsum.torch.Replica(model, optimizer, state=[scheduler], on_commit=on_commit)
    for number in replica.iterations(10**9):
        log("call")
        time.sleep(random.uniform(0, 0.02))
        model([torch.from_numpy(part) for part in batch(number, comm.rank)]).backward()
        log("voted")


if __name__ == "__main__":
    torch.set_num_threads(1)
    arguments = parse_arguments()
    record = Log(arguments.folder)
    try:
        train(arguments, record)
    except Exception as error:
        record("crash", text=repr(error))
        raise
