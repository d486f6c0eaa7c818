#!/usr/bin/env python3
"""One of two hosts reboots while its rank evaluates between two loops. The other's rank waits in a
barrier, and has had no fault. It must go on, since it has the only copy of the state (P8, P60).

With --control only that host's rank is killed.
"""

import os
import signal
import time

from _job import CONTROL, Job, verdict

job = Job(
    """
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
for end in 10, 20:
    replica.run(end, lambda i: model(torch.ones(4)).sum().backward())
    say("EVALUATES", RANK, os.getpid())
    if RANK == 1 and once("evaluation"): time.sleep(600)
    dist.barrier()
say("FINISHED")
""",
    hosts=2,
    ranks=1,
    checkpoints="saved",
).start()
job.until("EVALUATES 0", 120)
(pid,) = job.until(r"EVALUATES 1 (\d+)\n", 120)
while not (job.folder / "evaluation").exists():
    time.sleep(0.01)
if CONTROL:
    os.kill(int(pid), signal.SIGKILL)
else:
    for number in signal.SIGSTOP, signal.SIGKILL:
        job.signal(1, number)
    job.wait(hosts=[1])
    job.start(hosts=[1])
said = job.sees("FINISHED\n|state is lost", 180)
verdict(said[:1] != ["FINISHED\n"], f"the job then said {said[:1]}; due: it finishes")
