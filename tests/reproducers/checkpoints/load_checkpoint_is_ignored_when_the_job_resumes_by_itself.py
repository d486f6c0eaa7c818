#!/usr/bin/env python3
"""A job has DRIFTSUM_CHECKPOINTS, and also saves to `latest`, from which it resumes. All its
processes are killed.

The next launch ignores `load_checkpoint("latest")`, starts from an older automatic checkpoint, and
overwrites `latest`.
"""

import signal

from _support import CONTROL, HERE, Job, kill_all, script, until, verdict

script("""
import os, time
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)

def body(i):
    time.sleep(0.05)
    model(torch.ones(4)).sum().backward()

def on_commit(commit):
    print(f"committed {replica.iteration}")
    if replica.iteration % 20 == 0 and replica.save_checkpoint("latest"):
        print(f"saved {replica.iteration}")

replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=on_commit
)
if os.path.exists("latest/.metadata"):
    replica.load_checkpoint("latest")
replica.run(10**6, body)
""")


def launch():
    return Job(
        "-n 2 --restart --max-restarts 0", **({} if CONTROL else {"checkpoints": HERE / "run1"})
    )


(first := launch()).until("committed 10\n")
first.end(signal.SIGTERM)  # A pre-emption leaves an automatic checkpoint.
launch().until("saved 100\n")
kill_all()
third = launch()
until(lambda: third.find(r"saved \d+") or third.process.poll() is not None)
began, saved = third.find(r"committed (\d+)")[:1], third.find(r"saved (\d+)")[:1]
verdict(
    any(int(it) < 100 for it in saved),
    "`latest` was confirmed at iteration 100; after load_checkpoint the job's first commit is "
    f"{began}, and it "
    f"replaces `latest` with iteration {saved}; due: 101 and 120, or an error",
)
