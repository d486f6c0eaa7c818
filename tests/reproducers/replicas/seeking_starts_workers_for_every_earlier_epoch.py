#!/usr/bin/env python
"""A resumed rank asks for a batch of epoch 100, from a loader with a sampler of the script's.

It must jump there, and not start workers for each epoch. The control has PyTorch's sampler.
"""

import _job


def rank(case):
    import torch
    from torch.utils.data import DataLoader

    import driftsum.torch

    driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)

    class Own(torch.utils.data.SequentialSampler):
        pass

    sampler = (torch.utils.data.SequentialSampler if _job.CONTROL else Own)(range(8))
    loader = DataLoader(
        range(8), sampler=sampler, num_workers=1, worker_init_fn=lambda it: _job.note("workers", it)
    )
    began = _job.time.monotonic()
    assert driftsum.torch.Batches(loader)[803] == 3
    _job.note("seconds", _job.time.monotonic() - began)


def check():
    job = _job.Job(1).require_success()
    count = len(job.notes("workers")[0])
    _job.verdict(count > 2, f"{count} workers started, in {job.last('seconds')[0]:.2f} s. Due: 1")


_job.main(rank, check)
