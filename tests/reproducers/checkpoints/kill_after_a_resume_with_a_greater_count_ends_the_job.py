#!/usr/bin/env python3
"""A job resumes with a count of 40 in place of 30. One rank is killed before the first commit, and
is restarted.
"""

import signal

from _support import CONTROL, Job, script, until, verdict

script("""
import os, signal, sys, time
import torch
import driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)

def body(i):
    if "KILL" in os.environ and (comm.rank, os.environ["DRIFTSUM_RESTARTS"]) == (1, "0"):
        os.kill(os.getpid(), signal.SIGKILL)
    time.sleep(0.05)
    model(torch.ones(4)).sum().backward()

on_commit = lambda _: print(f"committed {replica.iteration}")
replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=on_commit
)
replica.run(int(sys.argv[1]), body)
""")

(first := Job("-n 2 --restart", 30, checkpoints="run1", patience="3s")).until("committed 10\n")
first.end(signal.SIGTERM)
count = 30 if CONTROL else 40
job = Job("-n 2 --restart", count, checkpoints="run1", KILL=1)
until(lambda: len(job.find("ConfigError: .*")) >= 3 or job.process.poll() is not None, 100)
refusals = job.find("ConfigError: (.*?)\\.")
verdict(
    job.committed() < count,
    f"the job reached iteration {job.committed()}, and refused {len(refusals)} replacements "
    f"{refusals[:1]}; due: {count}",
)
