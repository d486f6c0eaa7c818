#!/usr/bin/env python
"""A batch sampler's `__iter__` sets its place to 0 and returns itself, as many hand-made ones do.

Rank 1 is killed in the middle of an epoch. Its replacement must read an undisturbed run's batches.
The control's sampler is a list.
"""

import _job


class Sampler:
    def __init__(self, rank):
        self.batches = [[first + rank] for first in range(0, 16, 2)]

    def __len__(self):
        return len(self.batches)

    def __iter__(self):
        self.place = 0
        return self

    def __next__(self):
        if self.place == len(self):
            raise StopIteration
        self.place += 1
        return self.batches[self.place - 1]


def rank(case):
    import torch
    from torch.utils.data import DataLoader

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model, sampler = torch.nn.Linear(1, 1), Sampler(comm.rank)
    loader = DataLoader(range(16), batch_sampler=sampler.batches if _job.CONTROL else sampler)
    batches = driftsum.torch.Batches(loader)

    def body(i):
        if (case, i, comm.rank) == ("killed", 5, 1):
            _job.die_once()
        _job.note("rows", [i, batches[i].item()])
        model(batches[i] / 16).square().sum().backward()

    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    replica.run(10, body)
    replica.wait_for_all(30)


def check():
    jobs = (_job.Job(2, it, restarts=1).require_success() for it in ("calm", "killed"))
    due, got = (list(dict(it.notes("rows")[1]).values()) for it in jobs)
    _job.verdict(got != due, f"rank 1 has read rows {got}. Due: {due}")


_job.main(rank, check)
