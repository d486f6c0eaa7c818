#!/usr/bin/env python
"""Each replica keeps its own inputs in a queue of 16 MB, and one is killed.

The job must end with an undisturbed run's weights. The control's queue is small.
"""

import _job


def rank(case):
    import torch

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    model.register_buffer("queue", torch.zeros(8 if _job.CONTROL else 1 << 20, 4))

    def body(i):
        if case == "kill" and (i, comm.rank) == (4, 1):
            _job.die_once()
        model.queue[i] = _job.data(i, comm.rank, 4)
        model(model.queue[:8]).square().mean().backward()

    driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1)).run(8, body)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    due, got = (_job.Job(2, it, restarts=1).require_success() for it in ("", "kill"))
    off = _job.distance(due.last("weights")[0], got.last("weights")[0])
    _job.verdict(off > 0, f"exit 0, with weights {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
