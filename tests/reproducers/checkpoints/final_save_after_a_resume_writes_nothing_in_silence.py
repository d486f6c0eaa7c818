#!/usr/bin/env python3
"""A script is killed after its last epoch's save. The rerun's `save_checkpoint("final")` follows
`wait_for_all`, as advised.
"""

from _support import CONTROL, HERE, run, script, verdict

script("""
import os, signal, sys
import torch
import driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
if os.path.exists("last/.metadata"):
    replica.load_checkpoint("last")
for epoch in range(1, 4):
    replica.run(epoch * 5, lambda i: model(torch.ones(4)).sum().backward())
    replica.record(lambda: model.weight.norm().item())
    replica.save_checkpoint("last")
    if epoch == int(sys.argv[1]):
        os.kill(os.getpid(), signal.SIGKILL)
replica.wait_for_all(seconds=10)
print("the final save returned", replica.save_checkpoint("final"))
""")

run("-n 2", 2 if CONTROL else 3)
job = run("-n 2", -1)
code, warned, exists = job.end(), job.find("Warning"), (HERE / "final/.metadata").exists()
verdict(
    code == 0 and not warned and not exists,
    f"the rerun exits with {code} and {len(warned)} warnings, its save returned "
    f"{job.find('returned (.*)')}, and "
    f"final/.metadata {'exists' if exists else 'does not exist'}; due: a save that returns "
    "without a warning is on the disk",
)
