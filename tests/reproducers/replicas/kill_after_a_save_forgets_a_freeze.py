#!/usr/bin/env python
"""`on_commit` evaluates, freezes a layer for good and saves. The job is killed before it returns.

A run that resumes must end with an undisturbed run's weights. The control doesn't call `eval()`.
"""

import _job


def rank(case):
    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))

    def body(i):
        model.train()
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()

    def on_commit(commit):
        if commit.iteration == 3:
            model.train(_job.CONTROL)
            with torch.no_grad():
                model(_job.data(99, 0, 3, 4))
            model[0].requires_grad_(False)
            replica.save_checkpoint(case)
            if case.endswith("killed"):
                _job.os.kill(_job.os.getpid(), 9)

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
    if _job.Path(case).exists():
        replica.load_checkpoint(case)
    replica.run(8, body)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm, killed = (str(_job.FOLDER / it) for it in ("calm", "killed"))
    _job.Job(1, killed)
    if not _job.Path(killed, ".metadata").exists():
        raise RuntimeError("the job was killed before it had saved")
    due, got = (_job.Job(1, it).require_success().last("weights")[0] for it in (calm, killed))
    off = _job.distance(due, got)
    _job.verdict(off > 0, f"the weights are {off:.2g} from an undisturbed one's. Due: 0")


_job.main(rank, check)
