#!/usr/bin/env python3
"""A script answers SIGTERM with `replica.stop()`. It is pre-empted at iteration 20 of 100, and
requeued.
"""

import signal

from _support import CONTROL, HERE, Job, script, verdict

script("""
import signal, sys, time
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model, signals = torch.nn.Linear(4, 4), []
if sys.argv[1] == "handles":
    signal.signal(signal.SIGTERM, lambda *_: signals.append(1))

def body(i):
    time.sleep(0.1)
    model(torch.ones(4)).sum().backward()

def on_commit(commit):
    print(f"committed {replica.iteration}")
    if signals:
        replica.stop()

replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=on_commit
)
replica.run(100, body)
print(f"the loop is over at {replica.iteration}")
""")


def launch():
    return Job("-n 2 --restart-job", "dies" if CONTROL else "handles", checkpoints=HERE / "run1")


(first := launch()).until("committed 20\n")
first_code = first.end(signal.SIGTERM)
code, ends = (second := launch()).end(), second.find(r"over at (\d+)")
verdict(
    ends != ["100", "100"],
    f"the pre-empted job exits with {first_code}; requeued, it ends at iterations {ends} with "
    f"exit code {code}; due: 100",
)
