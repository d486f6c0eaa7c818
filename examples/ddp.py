"""An ordinary DDP script. Only the name of the backend is new.

torchrun --nproc-per-node 4 examples/ddp.py
"""

import torch
import torch.distributed as dist
from torch import nn

dist.init_process_group("driftsum")
torch.manual_seed(dist.get_rank())
model = nn.parallel.DistributedDataParallel(nn.Linear(16, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)

for _ in range(50):
    inputs = torch.randn(32, 16)
    loss = nn.functional.mse_loss(model(inputs), inputs.sum(dim=1, keepdim=True))
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()

print(f"rank {dist.get_rank()} of {dist.get_world_size()} ends with a loss of {loss.item():.4f}")
dist.destroy_process_group()
