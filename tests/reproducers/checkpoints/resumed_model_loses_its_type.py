#!/usr/bin/env python3
"""A script calls `model.to(torch.float32)` in `on_commit`, as replica.md allows, and is then
resumed from either kind of checkpoint.
"""

import signal

from _support import CONTROL, Job, run, script, verdict

script("""
import hashlib, os, sys, time
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
torch.manual_seed(0)
model = torch.nn.Linear(4, 4, dtype=torch.bfloat16)

def body(i):
    time.sleep(0.05)
    model(torch.arange(4.0).add(i).sin().to(model.weight.dtype)).pow(2).mean().backward()

def on_commit(commit):
    if replica.iteration == int(sys.argv[1]):
        model.to(torch.float32)
    if replica.iteration == 10:
        replica.save_checkpoint("saved")
    print(f"committed {replica.iteration}")

replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=1e-3), on_commit=on_commit
)
if "LOAD" in os.environ:
    replica.load_checkpoint("saved")
replica.run(40, body)
print(
    "final", model.weight.dtype, hashlib.sha1(model.weight.detach().float().numpy()).hexdigest()[:8]
)
""")

converts_at = -1 if CONTROL else 5
due = run("-n 2", converts_at).until("final (.*)")[0]
got = {"load_checkpoint": run("-n 2", converts_at, LOAD=1).find("final (.*)")[:1]}
(job := Job("-n 2 --restart", converts_at, checkpoints="run1")).until("committed 10\n")
job.end(signal.SIGTERM)
got["DRIFTSUM_CHECKPOINTS"] = run("-n 2", converts_at, checkpoints="run1").find("final (.*)")[:1]
verdict(
    any(it not in ([due], []) for it in got.values()),
    f"the resumed runs end with {got}; due: {due}, or an error",
)
