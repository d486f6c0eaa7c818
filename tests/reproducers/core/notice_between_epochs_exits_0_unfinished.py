#!/usr/bin/env python3
"""A `Replica` job trains 5 iterations on each of 3 files, whose names a child process gives it as
it fetches them. After the first, a scheduler sends SIGTERM to all processes, and so ends the child.
The job has not finished, so the launchers must not exit with 0 (P190).

--control: only the launchers and the ranks get the signal.
--warning: there is no child. The script stops after an epoch on SIGUSR1, and SIGTERM follows.
"""

import os
import signal
import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

WARNING = "--warning" in sys.argv
PROGRAM = f"""
import subprocess, torch, torch.distributed as dist, driftsum.torch
FETCH = "echo 1; until [ -e fetched ]; do sleep 0.05; done; echo 2; echo 3"
warnings = []
if {WARNING}:
    signal.signal(signal.SIGUSR1, lambda *_: warnings.append(1))
child = subprocess.Popen(["sh", "-c", FETCH], stdout=subprocess.PIPE)
driftsum.torch.init_process_group()
model = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
replica = driftsum.torch.Replica(model, optimizer, on_commit=lambda _: note("commit"))
for name in child.stdout:
    replica.run(5 * int(name), lambda i: model(torch.ones(4)).sum().backward())
    note("between", child=child.pid)
    wait_for("signalled")
    if warnings:
        break
dist.destroy_process_group()
"""


def scenario():
    job = Job(PROGRAM, 2, replica_size=1, checkpoints="folder", patience="2s")
    job.launch()
    ranks = job.expect("between", 2)
    pids = [it["pid"] for it in ranks]
    for pid in pids * WARNING:
        os.kill(pid, signal.SIGUSR1)
    children = [it["child"] for it in ranks] * (not CONTROL and not WARNING)
    for pid in [it.pid for it in job.launchers.values()] + pids + children:
        os.kill(pid, signal.SIGTERM)
    until(lambda: "is busy between" in Path("host0.txt").read_text() or job.has_ended(), 10)
    Path("signalled").touch()
    Path("fetched").touch()
    until(job.has_ended)
    count, saved = len(job.events("commit", rank=0)), len(list(Path().glob("folder/*/shard-*")))
    text = f"the launchers exited with {job.codes()} after {count} of 15 iterations"
    return count == 15 or job.codes() == [143, 143], f"{text}, and left {saved} checkpoints"


main(scenario)
