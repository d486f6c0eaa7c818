"""The first lines of a small script for `Replica`."""

START = """
import hashlib, torch, torch.distributed as dist, driftsum, driftsum.torch
comm = driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
def backward(i):
    inputs = torch.randn(4, 8, generator=torch.Generator().manual_seed(i * 100 + RANK))
    loss = (model(inputs)[:, 0] - inputs.sum(1)).square().mean()
    loss.backward()
    return loss.detach()
def digest(): return hashlib.sha1(model.weight.detach().numpy().tobytes()).hexdigest()[:8]
"""
