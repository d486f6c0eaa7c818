import hashlib
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset

import driftsum.torch

STEPS, SHARDS, FOLDER = 30, 2, Path(sys.argv[1])

driftsum.torch.init_process_group(replica_size=SHARDS)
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
batches = driftsum.torch.Batches(loader)


def log(step, name, value):
    dist.all_reduce(value, dist.ReduceOp.AVG)
    if rank == replica.present[0] * SHARDS:
        print(f"step {step}: {name} {value:.4f} from replicas {replica.present}")


@torch.no_grad()
def evaluate():
    return nn.functional.mse_loss(model(held_out), held_out.sin())


def compute_gradients(i):
    global loss
    inputs, targets = batches[i]
    loss = nn.functional.mse_loss(model(inputs), targets)
    loss.backward()
    nn.utils.clip_grad_norm_(model.parameters(), 1.0)


def after_update(commit):
    step = commit.iteration + 1
    log(step, "loss", loss.detach())
    if step % 10 == 0:
        log(step, "held-out loss", evaluate())
        replica.save_checkpoint(FOLDER / str(step))


replica = driftsum.torch.Replica(model, optimizer, state=[scheduler], on_commit=after_update)
start = max((int(file.parent.name) for file in FOLDER.glob("*/.metadata")), default=0)
if start:
    replica.load_checkpoint(FOLDER / str(start))
replica.run(STEPS, compute_gradients)
replica.wait_for_all(seconds=300)

weights = torch.cat([weight.full_tensor().detach().flatten() for weight in model.parameters()])
print(f"final weights {hashlib.sha256(weights.numpy()).hexdigest()[:12]}")
dist.destroy_process_group()
