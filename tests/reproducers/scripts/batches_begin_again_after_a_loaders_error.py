#!/usr/bin/env python
"""One row of a stream can't be decoded. The script catches the error, and asks for the batch again.

A `DataLoader` goes on with the next row, and so must `Batches`. There is no fault. With `--control`
every row can be decoded.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    due = [it for it in range(13) if CONTROL or it != 4][:12]
    got = Job(ranks=1, flags=()).must_work().all("row")
    verdict(got != due, f"it has trained on the rows {got}, for {due}")

import torch
from torch.utils.data import DataLoader, IterableDataset

import driftsum.torch


class Rows(IterableDataset):
    def __iter__(self):
        return iter(range(100))


def decode(rows):
    if rows == [4] and not CONTROL:
        raise OSError("image file is truncated")
    return torch.tensor([rows], dtype=torch.float32)


torch.manual_seed(0)
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
replica = driftsum.torch.Replica(model, optimizer)
batches = driftsum.torch.Batches(DataLoader(Rows(), collate_fn=decode))
for i in replica.iterations(12):
    try:
        batch = batches[i]
    except OSError:
        batch = batches[i]
    model(batch).sum().backward()
    report(row=int(batch))
