#!/usr/bin/env python3
"""A script has two phases, and answers SIGTERM with `replica.stop()`. It is pre-empted in the
first, so the second makes one iteration and stops too.

The requeued job must go on in the first phase. In the control the script dies of the signal.
"""

import signal

from _support import CONTROL, HERE, Job, script, verdict

script("""
import os, signal, sys, time
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model, signals = torch.nn.Linear(2, 1, bias=False), []
torch.nn.init.zeros_(model.weight)  # Each weight counts the iterations of one phase.
if sys.argv[1] == "handles":
    signal.signal(signal.SIGTERM, lambda *_: signals.append(1))

def train_on(*batch):
    def body(i):
        time.sleep(float(os.environ["PAUSE"]))
        (-model(torch.tensor(batch))).sum().backward()
    return body

def on_commit(commit):
    print(f"committed {replica.iteration}")
    if signals:
        replica.stop()

replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=1), on_commit=on_commit
)
replica.run(200, train_on(1.0, 0.0), name="pretraining")
replica.run(220, train_on(0.0, 1.0), name="fine-tuning")
replica.wait_for_all(60)
print(f"the phases had {model.weight.int().flatten().tolist()} iterations")
""")


def launch(pause):
    how = "dies" if CONTROL else "handles"
    return Job("-n 2 --restart-job", how, checkpoints=HERE / "run1", PAUSE=pause)


(first := launch(0.2)).until("committed 10\n")
first_code = first.end(signal.SIGTERM)
code, ends = (second := launch(0)).end(), second.find(r"the phases had (.*) iterations")
verdict(
    ends != ["[200, 20]"] * 2,
    f"the pre-empted job exits with {first_code}; requeued, it exits with {code}, and its phases "
    f"have had {ends} iterations; due: [200, 20]",
)
