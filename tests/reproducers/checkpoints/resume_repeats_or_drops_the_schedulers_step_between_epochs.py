#!/usr/bin/env python3
"""A script lowers the learning rate and saves after each epoch. It is killed in epoch 3, and
resumes from that save.

Each order of the lines between two loops must end with an undisturbed run's weights.
"""

from _support import CONTROL, run, script, verdict

script("""
import hashlib, os, signal, sys
import torch
import driftsum.torch

order, folder, dies_at = sys.argv[1].split(","), sys.argv[2], int(sys.argv[3])
comm = driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(model.parameters(), lr=0.16)
replica = driftsum.torch.Replica(model, optimizer)
if os.path.exists(f"{folder}/.metadata"):
    replica.load_checkpoint(folder)

def body(i):
    if i == dies_at:
        os.kill(os.getpid(), signal.SIGKILL)
    model(torch.arange(8.0).view(2, 4).add(i + comm.rank).sin()).pow(2).mean().backward()

for epoch in range(1, 5):
    replica.run(epoch * 5, body)
    for line in order:
        if line == "evaluate": replica.record(lambda: model.weight.norm().item())
        if line == "decay": optimizer.param_groups[0]["lr"] *= 0.5
        if line == "save": replica.save_checkpoint(folder)
digest = hashlib.sha1(model.weight.detach().numpy()).hexdigest()[:8]
print(f"final lr {optimizer.param_groups[0]['lr']} weights {digest}")
""")

wrong = []
for order in (
    ["evaluate,decay,save"]
    if CONTROL
    else ["decay,save", "evaluate,save,decay", "decay,evaluate,save"]
):
    due = run("-n 1", order, f"calm-{order}", -1).until("final (.*)")[0]
    run("-n 1", order, order, 12)
    got = run("-n 1", order, order, -1).find("final (.*)")
    if set(got) - {due}:
        wrong.append(f"[{order}] ends with {got[0]}, due {due}")
verdict(wrong, "; ".join(wrong) or "no resumed run ends with other weights than an undisturbed one")
