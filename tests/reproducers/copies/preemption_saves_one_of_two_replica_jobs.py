#!/usr/bin/env python
"""A process trains a `Replica` in each of two jobs in turn, and is pre-empted.

Both jobs must save. The control has one job.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

NAMES = "a" if CONTROL else "ab"
PROGRAM = f"""
import torch, driftsum.torch
def join(name, port):
    place = dict(job=name, rank=RANK, world_size=2, seeds=["127.0.0.1"], port=port)
    comm = driftsum.init(**place, replica_size=1, checkpoints=os.path.abspath(name))
    model = torch.nn.Linear(2, 1)
    return model, driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1), comm=comm)
jobs = [join(name, 31000 + 100 * at) for at, name in enumerate("{NAMES}")]
for count in range(1, 10**6):
    for model, replica in jobs:
        replica.run(count, lambda _: model(torch.ones(2)).sum().backward())
    note("commit", count=count)
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart-job", patience=2)
    job.launch()
    job.expect("commit", count=10)
    job.launchers[0].terminate()
    until(job.has_ended, 20)
    saved = "".join(it for it in NAMES if any(Path(it).glob("*/shard-0-of-1")))
    return saved == NAMES, f"exit codes {job.codes()}; of the jobs {NAMES!r}, {saved!r} have saved"


main(scenario)
