#!/usr/bin/env python3
"""One bit of a weight flips in the memory of the first of three replicas. The job is pre-empted
before they next compare.

Without the pre-emption (the control), the other two outvote it.
"""

import signal

from _support import CONTROL, HERE, Job, script, verdict

script("""
import time
import torch
import driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)

def body(i):
    time.sleep(0.05)
    model(-torch.ones(1)).sum().backward()  # The weight counts the updates.

def on_commit(commit):
    if (comm.rank, replica.iteration) == (0, 20):
        model.weight.detach().numpy().view("uint32")[...] ^= 1 << 31  # It stands for faulty memory.
    print(f"committed {replica.iteration}")

replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=1), on_commit=on_commit
)
replica.run(80, body)
replica.wait_for_all(seconds=20)
print("final", model.weight.item())
""")


def launch():
    return Job("-n 3 --restart-job", checkpoints=HERE / "run1")


job = launch()
job.until("committed 30\n")
if not CONTROL:
    job.end(signal.SIGTERM)
    job = launch()
code, weights = job.end(), job.find("final (.*)")
verdict(
    set(weights) - {"80.0"},
    f"the replicas end with weights {weights}, and exit code {code}; due: 80.0, or an error",
)
