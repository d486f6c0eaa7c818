#!/usr/bin/env python
"""A batch names its task, an object of the script's, and the body weighs the loss by that.

One kill with max_missing=0 must leave an undisturbed run's weights. The control has no kill.
"""

import _job


def rank(case):
    import torch
    from torch import nn
    from torch.utils.data import DataLoader

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)

    class Task:
        pass

    main, side = Task(), Task()
    rows = [
        {"x": _job.data(i, comm.rank, 3, 4), "task": main if i > 5 else side} for i in range(12)
    ]
    model = nn.Linear(4, 2)
    batches = driftsum.torch.Batches(DataLoader(rows, collate_fn=lambda it: it[0]))
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    for i in replica.iterations(12):
        batch = batches[i]
        weight = 1 if batch["task"] == main else 0.1
        (weight * model(batch["x"]).square().mean()).backward()
        if case == "kill" and (i, comm.rank) == (8, 1):
            _job.die_once()
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm = _job.Job(2).require_success()
    job = _job.Job(2, "" if _job.CONTROL else "kill", restarts=1).require_success()
    off = _job.distance(calm.last("weights")[0], job.last("weights")[0])
    _job.verdict(off > 0, f"exit 0, and {off:.2g} from an undisturbed run's weights. Due: 0")


_job.main(rank, check)
