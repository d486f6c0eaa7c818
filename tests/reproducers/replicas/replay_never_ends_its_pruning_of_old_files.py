#!/usr/bin/env python
"""After each epoch rank 0 saves a file, and removes the oldest while there are more than one.

Rank 0 is killed once in a later epoch. Its replay must end. The control has no kill.
"""

import os

import _job


def rank(case):
    import torch

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)

    def body(i):
        if (i, comm.rank) == (7, 0) and not _job.CONTROL:
            _job.die_once()
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()

    def prune():
        # A script has `while`.
        for _ in range(1000):
            if len(files := sorted(_job.FOLDER.glob("*.pt"), key=os.path.getmtime)) <= 1:
                return
            files[0].unlink()
        _job.note("endless", files[0].name)

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    for epoch in range(1, 4):
        replica.run(3 * epoch, body)
        if comm.rank == 0:
            torch.save(model.state_dict(), _job.FOLDER / f"{epoch}.pt")
            prune()
    replica.wait_for_all(30)


def check():
    job = _job.Job(2, restarts=1).require_success()
    if endless := job.last("endless"):
        _job.verdict(1, f"{endless[0]} is still there after 1000 removals")
    left = [it.name for it in job.folder.glob("*.pt")]
    _job.verdict(left != ["3.pt"], f"the files are {left}")


_job.main(rank, check)
