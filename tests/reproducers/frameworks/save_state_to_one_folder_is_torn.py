#!/usr/bin/env python3
"""Rank 0 saves to "latest" in each epoch, and is killed between two of the renames that put a new
checkpoint's files there. The folder then mixes two epochs, and load_state() takes it with no error.
"""

import os
import sys

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import torch

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model, moves = _toy.net(), []
    model, optimizer, train = accelerator.prepare(
        model, torch.optim.Adam(model.parameters(), 0.01), _toy.loader(48, 1)
    )

    def note(event, about):
        if event == "os.rename" and os.path.dirname(about[1]).endswith("latest"):
            moves.append(epoch)
            fault(f"epoch {epoch} rename {moves.count(epoch)}")

    def state():
        return {
            "weights": digest(model.state_dict()),
            "Adam's step": int(optimizer.state_dict()["state"][0]["step"]),
            "global_step": accelerator.global_step,
        }

    sys.addaudithook(note)
    for epoch in accelerator.epochs(2, train):
        for x, y in train:
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step(), optimizer.zero_grad()
        report(saved=state())
        if accelerator.is_main_process:
            accelerator.save_state("latest")
            fault(f"epoch {epoch} rename 3")  # If a save needs fewer renames.
    accelerator.wait_for_everyone()
    accelerator.load_state("latest")
    report(loaded=state())
    accelerator.end_training()
else:
    job = Job(FAULT="" if CONTROL else "kill 0 epoch 1 rename 3")
    saved, loaded = job.all("saved", 1), job.last("loaded", 1)
    verdict(loaded not in saved, f"exit {job.code}, loaded {loaded}; due one of {saved}")
