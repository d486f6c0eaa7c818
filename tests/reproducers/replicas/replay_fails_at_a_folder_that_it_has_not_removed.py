#!/usr/bin/env python
"""After each epoch's checkpoint, rank 0 replaces a second copy of it by `rmtree` and `copytree`.

Rank 0 is killed once in a later epoch. The job must finish. The control has no kill.
"""

import shutil

import _job


def rank(case):
    import torch

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    last, backup = _job.FOLDER / "last", _job.FOLDER / "backup"

    def body(i):
        if (i, comm.rank) == (4, 0) and not _job.CONTROL:
            _job.die_once()
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    for epoch in range(1, 4):
        replica.run(3 * epoch, body)
        replica.save_checkpoint(last)
        if comm.rank == 0:
            shutil.rmtree(backup, ignore_errors=True)
            try:
                shutil.copytree(last, backup)
            except FileExistsError as error:
                # A script would end here, and so would every later replacement.
                _job.note("failed", repr(error))
    replica.wait_for_all(30)
    _job.note("iteration", replica.iteration)


def check():
    job = _job.Job(2, restarts=1).require_success()
    if failed := job.last("failed"):
        _job.verdict(1, f"the replacement's copytree has raised {failed[0]}")
    ends = job.last("iteration")
    _job.verdict(ends != {0: 9, 1: 9}, f"the ranks have ended at {ends}")


_job.main(rank, check)
