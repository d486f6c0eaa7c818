#!/usr/bin/env python3
"""Two scripts resume from a `save_checkpoint` in `on_commit`, and must end as their undisturbed
runs do.

reference: between two loops it fills a reference model that is in `state`, as for DPO, and calls
its `eval()`. thaw: it unfreezes a layer in `on_commit`, just before the save.
"""

from _support import CONTROL, run, script, verdict

script("""
import hashlib, sys
import torch
from torch import nn
import driftsum.torch

kind, loads = sys.argv[1], sys.argv[2] == "load"
driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model, reference = (
    nn.Sequential(nn.Linear(4, 4), nn.Dropout(0.5), nn.Linear(4, 4)) for _ in range(2)
)
reference.requires_grad_(False)
model[0].requires_grad_(False)

def body(i):
    inputs = torch.arange(8.0).view(2, 4).add(i).sin()
    (model(inputs) - reference(inputs) - 1).pow(2).mean().backward()

def on_commit(commit):
    if replica.iteration == 10:
        if kind == "thaw":
            model[0].requires_grad_(True)
        replica.save_checkpoint(kind)

optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
replica = driftsum.torch.Replica(model, optimizer, state=[reference], on_commit=on_commit)
if loads:
    replica.load_checkpoint(kind)
replica.run(5, body)
reference.load_state_dict(model.state_dict())
if kind == "reference":
    reference.eval()
replica.run(20, body)
digest = hashlib.sha1(
    nn.utils.parameters_to_vector(model.parameters()).detach().numpy()
).hexdigest()[:8]
print(
    f"final reference.training={reference.training} requires_grad={model[0].weight.requires_grad} weights {digest}"
)
""")  # noqa: E501

wrong = []
for kind in ["neither"] if CONTROL else ["reference", "thaw"]:
    due, got = (run("-n 2", kind, it).until("final (.*)")[0] for it in ("save", "load"))
    wrong += [f"[{kind}] resumed: {got}, due {due}"] * (got != due)
verdict(wrong, "; ".join(wrong) or "the resumed runs end as undisturbed ones do")
