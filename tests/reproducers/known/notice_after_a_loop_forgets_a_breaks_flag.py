#!/usr/bin/env python3
"""A body sets a flag and takes a `break`. A scheduler then signals all processes, and the script
ends. The next launch must set that flag too, and not train on.

With --control nothing is signalled. With --exit the script ends by `sys.exit(143)`.
"""

import sys

from _job import CONTROL, Job, verdict

SCRIPT = """
import torch, torch.distributed as dist, driftsum.torch
comm = driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
model.weight.data.fill_(0)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
has_converged = False
for i in replica.iterations(20):
    if model.weight.item() >= 8:
        has_converged = True
        break
    (-model(torch.ones(1)).sum()).backward()
dist.barrier()
if "notice" in sys.argv:
    os.kill(os.getppid(), signal.SIGTERM)
    while not comm._native.expects_resume():
        comm._native.say_writing(False)
        time.sleep(0.02)
    os.kill(os.getpid(), signal.SIGTERM)
    sys.exit(143 if "--exit" in sys.argv else 0)
if not has_converged:
    replica.run(30, lambda i: (-model(torch.ones(1)).sum()).backward())
say("FINISHED", has_converged, model.weight.item())
"""
job = Job(SCRIPT, checkpoints="saved")
if not CONTROL:
    job.start("notice", *sys.argv[1:]).wait(150)
codes = job.start().wait(150)
said = job.find(r"FINISHED (\S+ \S+)")
verdict(
    said != ["True 8.0"] * 2, f"the job ended with {codes} and said {said}; due: True 8.0 twice"
)
