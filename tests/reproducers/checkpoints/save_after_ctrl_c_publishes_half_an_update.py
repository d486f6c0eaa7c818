#!/usr/bin/env python3
"""A script saves in `finally`. Ctrl-C comes while the optimizer steps, which takes most of each
iteration here.
"""

import random
import signal
import time

from _support import CONTROL, Job, run, script, verdict

script("""
import sys
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.ParameterList(torch.zeros(1000) for _ in range(500))
optimizer = torch.optim.AdamW(model.parameters())
replica = driftsum.torch.Replica(
    model, optimizer, on_commit=lambda _: print(f"committed {replica.iteration}")
)
if sys.argv[1] == "load":
    replica.load_checkpoint("latest")
    print(
        f"iteration {replica.iteration}, steps {sorted({int(it['step']) for it in optimizer.state.values()})}"
    )
else:
    try:
        replica.run(int(sys.argv[1]), lambda i: torch.stack(list(model)).sum().backward())
    finally:
        print("the save returned", replica.save_checkpoint("latest"))
""")  # noqa: E501

for tries in range(1, 2 if CONTROL else 11):
    (job := Job("-n 1", 10 if CONTROL else 10**6)).until("committed 10\n")
    time.sleep(random.uniform(0, 0.2))
    job.end(None if CONTROL else signal.SIGINT)
    if not job.find("returned True"):
        continue
    iteration, steps = run("-n 1", "load").until(r"iteration (\d+), steps \[(.*)\]")[0]
    if steps != iteration:
        verdict(
            True,
            f"in try {tries} the save returned True, and its iteration {iteration} has "
            "parameters with "
            f"{steps} updates; due: the state of one iteration, or a refusal",
        )
verdict(False, f"each save that was confirmed in {tries} tries holds one iteration")
