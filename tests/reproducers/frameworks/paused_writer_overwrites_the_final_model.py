#!/usr/bin/env python3
"""Each epoch ends with accelerator.save_model(model, "final"). With max_missing=1, rank 0 is paused
for 20 s as it writes the first. The others train on and save the last. It wakes, and puts the first
epoch's weights over those. The job exits with 0.
"""

import sys

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import torch
    from safetensors.torch import load_file

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model = _toy.net()
    model, optimizer, train = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 1)
    )
    sys.addaudithook(
        lambda event, about: (
            event == "os.listdir" and str(about[0]).endswith("final") and fault("save")
        )
    )
    for _epoch in accelerator.epochs(3, train):
        for x, y in train:
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
        accelerator.save_model(model, "final")
        report(epoch=digest(accelerator.get_state_dict(model)))
    accelerator.wait_for_everyone()
    report(saved=digest(load_file("final/model.safetensors")))
    accelerator.end_training()
else:
    job = Job(ranks=3, FAULT="" if CONTROL else "pause20 0 save", DRIFTSUM_MAX_MISSING=1)
    epochs, saved = job.all("epoch", 1), job.last("saved", 1)
    verdict(
        saved != epochs[-1],
        f"exit {job.code}, the final file has the weights {saved}; due the last of the epochs' "
        f"{epochs}",
    )
