#!/usr/bin/env python3
"""A script saves at the end of a body. It has a batch norm, and keeps its place in the data in
`state`, as replica.md advises.
"""

from _support import CONTROL, run, script, verdict

script("""
import hashlib, sys
import torch
from torch import nn
import driftsum.torch

class Stream:
    place = 0
    def state_dict(self): return self.place
    def load_state_dict(self, place): self.place = place
    def __next__(self):
        self.place += 1
        return torch.arange(8.0).view(2, 4).mul(self.place).sin()

driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model, stream = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 4)), Stream()
on_commit = lambda commit: (
    sys.argv[1] == "on_commit" and commit.iteration == 10 and replica.save_checkpoint("saved")
)
replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=0.1), state=[stream], on_commit=on_commit
)
if sys.argv[1] == "load":
    replica.load_checkpoint("saved")
for i in replica.iterations(20):
    model(next(stream)).pow(2).mean().backward()
    if sys.argv[1] == "body" and i == 10:
        replica.save_checkpoint("saved")
digest = hashlib.sha1(
    nn.utils.parameters_to_vector(model.parameters()).detach().numpy()
).hexdigest()[:8]
print(
    f"final place {stream.place}, batches tracked {model[1].num_batches_tracked}, weights {digest}"
)
""")

first = run("-n 2", "on_commit" if CONTROL else "body")
if first.find("ConfigError"):
    verdict(False, "the save is refused")
due, got = first.until("final (.*)")[0], run("-n 2", "load").until("final (.*)")[0]
verdict(got != due, f"the resumed run ends with {got}; due: {due}")
