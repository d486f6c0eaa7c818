import hashlib
import itertools
import sys
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset

STEPS, SHARDS, FOLDER = 30, 2, Path(sys.argv[1])

dist.init_process_group("gloo")
rank, ranks = dist.get_rank(), dist.get_world_size()
mesh = dist.init_device_mesh("cpu", (ranks // SHARDS, SHARDS), mesh_dim_names=("copy", "shard"))

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 8))
for module in (model[0], model[2], model):
    fully_shard(module, mesh=mesh)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.02)
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.98)

samples, held_out = torch.randn(512, 8), torch.randn(ranks, 64, 8)[rank]
dataset = TensorDataset(samples, samples.sin())
loader = DataLoader(dataset, batch_size=16, sampler=DistributedSampler(dataset))


def epochs():
    for epoch in itertools.count():
        loader.sampler.set_epoch(epoch)
        yield from loader


def log(step, name, value):
    dist.all_reduce(value)
    if rank == 0:
        print(f"step {step}: {name} {value / ranks:.4f}")


@torch.no_grad()
def evaluate():
    return nn.functional.mse_loss(model(held_out), held_out.sin())


def state():
    weights, moments = get_state_dict(model, optimizer)
    return {"model": weights, "optimizer": moments, "scheduler": scheduler.state_dict()}


start = max((int(file.parent.name) for file in FOLDER.glob("*/.metadata")), default=0)
if start:
    dcp.load(saved := state(), checkpoint_id=FOLDER / str(start))
    set_state_dict(
        model, optimizer, model_state_dict=saved["model"], optim_state_dict=saved["optimizer"]
    )
    scheduler.load_state_dict(saved["scheduler"])

batches = itertools.islice(epochs(), start, None)
for i in range(start, STEPS):
    inputs, targets = next(batches)
    loss = nn.functional.mse_loss(model(inputs), targets)
    loss.backward()
    nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    scheduler.step()
    optimizer.zero_grad()

    step = i + 1
    log(step, "loss", loss.detach())
    if step % 10 == 0:
        log(step, "held-out loss", evaluate())
        dcp.save(state(), checkpoint_id=FOLDER / str(step))

weights = torch.cat([weight.full_tensor().detach().flatten() for weight in model.parameters()])
print(f"final weights {hashlib.sha256(weights.numpy()).hexdigest()[:12]}")
dist.destroy_process_group()
