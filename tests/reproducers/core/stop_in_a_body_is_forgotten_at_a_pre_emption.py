#!/usr/bin/env python3
"""Rank 0 calls `stop()` in the body of iteration 5, which commits. Its host is pre-empted during
that optimizer's step, and launched again. The script handles no signal, and `max_missing` is 0. So
the job must end after 6 iterations, as an undisturbed one does (P68, P114).

--control: both ranks call `stop()`.
--kill: rank 0 is killed there instead.
"""

import os
import signal
import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import torch, driftsum.torch
driftsum.torch.init_process_group()
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=1)
def body(i):
    model(torch.ones(1)).sum().backward()
    if i == 5 and (RANK == 0 or {CONTROL}):
        replica.stop()
def update():
    if RANK == 0 and replica.iteration == 5:
        note("updating")
        wait_for("updated")
    optimizer.step()
replica = driftsum.torch.Replica(model, optimizer, update=update)
replica.run(20, body)
replica.wait_for_all(60)
note("finished", iterations=replica.iteration)
"""


def scenario():
    job = Job(PROGRAM, 2, replica_size=1, checkpoints="folder", patience=3)
    job.launch()
    rank = job.expect("updating")[0]["pid"]
    if "--kill" in sys.argv:
        os.kill(rank, signal.SIGKILL)
        Path("updated").touch()
    else:
        job.launchers[0].terminate()
        until(lambda: "is busy between iterations" in Path("host0.txt").read_text(), 15)
        Path("updated").touch()
        if job.launchers[0].wait(60):
            job.launch(0)
    until(job.has_ended)
    ends = [it["iterations"] for it in job.events("finished")]
    return ends == [6, 6], f"the ranks made {ends} iterations, and the exit codes are {job.codes()}"


main(scenario)
