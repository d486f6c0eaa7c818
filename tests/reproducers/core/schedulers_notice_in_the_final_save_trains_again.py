#!/usr/bin/env python3
"""A `Replica` job with checkpoints has made its 20 iterations, and writes its final model.
Meanwhile a scheduler sends SIGTERM to all its processes, as Slurm does. The write ends. If the exit
code then asks for another launch, that must not train again (P190).

--control: only the launchers get the signal, which is OP7's case.
"""

import os
import signal
import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import torch, torch.distributed as dist, driftsum.torch
driftsum.torch.init_process_group()
if {"--second" in sys.argv}:
    first = torch.nn.Linear(4, 4)
    stage = driftsum.torch.Replica(first, torch.optim.SGD(first.parameters(), lr=0.1))
    stage.run(1, lambda i: first(torch.ones(4)).sum().backward())
model = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
replica = driftsum.torch.Replica(model, optimizer, on_commit=lambda _: note("commit"))
replica.run(20, lambda i: model(torch.ones(4)).sum().backward())
replica.wait_for_all(60)
note("writing")
wait_for("written")
note("finished")
dist.destroy_process_group()
"""


def scenario():
    job = Job(PROGRAM, 2, replica_size=1, checkpoints="folder", patience="2s")
    job.launch()
    ranks = [it["pid"] for it in job.expect("writing", 2)]
    for pid in [it.pid for it in job.launchers.values()] + ranks * (not CONTROL):
        os.kill(pid, signal.SIGTERM)
    until(lambda: "is busy between" in Path("host0.txt").read_text() or job.has_ended(), 10)
    Path("written").touch()
    until(job.has_ended)
    written = len(job.events("finished"))
    text = f"{written} ranks wrote the model, and the launchers exited with {job.codes()}"
    if job.codes() == [0, 0]:
        return written == 2, text
    Path("record").write_text("")
    job.launch()
    job.expect("finished", 2)
    again = len(job.events("commit", rank=0))
    return not again, f"{text}. The next launch made {again} of the 20 iterations again"


main(scenario)
