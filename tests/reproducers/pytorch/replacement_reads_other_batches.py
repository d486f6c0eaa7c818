#!/usr/bin/env python3
"""One kill with max_missing=0. The replacement must read what the rank would have. All seeds are
set.

stream an IterableDataset that shuffles with Python's `random`, with no workers packing an indexed
dataset whose batch sampler fills a budget of tokens, so epochs differ in length

The control has no kill.
"""

import random

import _job
import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset

SAMPLES, STEPS, KILL_AT = 64, 160, 135


class Stream(IterableDataset):
    def __iter__(self):
        order = list(range(SAMPLES))
        random.shuffle(order)
        yield from order


class Packing:
    def __init__(self):
        self.set_epoch(0)

    def set_epoch(self, epoch):
        self.batches, room = [], 0
        for sample in random.Random(epoch).sample(range(SAMPLES), SAMPLES):
            if (tokens := 10 + sample) > room:
                self.batches.append([])
                room = 128
            self.batches[-1].append(sample)
            room -= tokens

    def __len__(self):
        return len(self.batches)

    def __iter__(self):
        return iter(self.batches)


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0), np.random.seed(0), random.seed(comm.rank)
    model, last = nn.Embedding(SAMPLES, 2), []
    if "stream" in case:
        batches = driftsum.torch.Batches(DataLoader(Stream(), batch_size=4))
    else:
        batches = driftsum.torch.Batches(DataLoader(range(SAMPLES), batch_sampler=Packing()))

    def body(i):
        if "kill" in case and (i, comm.rank) == (KILL_AT, 1) and not _job.CONTROL:
            _job.die_once()
        last[:] = [i, (batch := batches[i]).tolist()]
        model(batch).square().mean().backward()

    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=lambda _: _job.note("read", last))
    replica.run(STEPS, body)
    _job.note("weights", _job.whole(model.parameters()))
    torch.distributed.destroy_process_group()


def check():
    seen, is_wrong = [], False
    for case in ("stream", "packing"):
        if (calm := _job.Job(2, case, restarts=1)).was_refused():
            seen.append(f"{case}: refused")
            continue
        job = _job.Job(2, f"{case} kill", restarts=1).require_success()
        due, read = (dict(it.notes("read")[1]) for it in (calm, job))
        other = sum(read[i] != due[i] for i in read)
        off = _job.distance(calm.last("weights")[0], job.last("weights")[0])
        is_wrong |= bool(other or off)
        seen.append(
            f"{case}: {other} of {STEPS - KILL_AT} later batches differ, weights by {off:.2g}"
        )
    _job.verdict(is_wrong, f"exit 0; {'; '.join(seen)}. Due: an undisturbed run's")


_job.main(rank, check)
