#!/usr/bin/env python3
"""Under Accelerate, `local_main_process_first` copies the data to each host. A host is drained.

On the spare, the second rank doesn't wait for the first one's copy, and trains on half of the
files. With --control the spare has the files already.
"""

import _staging
from _common import IS_RANK
from _hosts import note

if not IS_RANK:
    _staging.check(__file__)
else:
    import torch

    from driftsum.torch.accelerate import Accelerator

    torch.manual_seed(0)
    _staging.start_beside_the_copier()
    accelerator = Accelerator(cpu=True)
    with accelerator.local_main_process_first():
        if accelerator.is_local_main_process:
            _staging.copy_data()
        loader = _staging.loader()
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    for _ in accelerator.epochs(1000, loader):
        for batch in loader:
            _staging.pace()
            accelerator.backward(model(batch).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            note(count=accelerator.global_step)
