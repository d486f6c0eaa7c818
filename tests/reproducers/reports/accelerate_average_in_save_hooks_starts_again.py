#!/usr/bin/env python3
"""A moving average of the weights goes into Accelerate's checkpoint through its save and load
hooks, as in scripts for diffusion models. A replacement doesn't get it, and saves a wrong one.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import torch

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    net = _toy.net()
    average = {name: it.clone() for name, it in net.state_dict().items()}
    accelerator.register_save_state_pre_hook(
        lambda models, weights, folder: torch.save(average, f"{folder}/average.pt")
    )
    accelerator.register_load_state_pre_hook(
        lambda models, folder: average.update(torch.load(f"{folder}/average.pt"))
    )
    model, optimizer, loader = accelerator.prepare(
        net, torch.optim.SGD(net.parameters(), 0.5), _toy.loader(64, 1)
    )
    for _epoch in accelerator.epochs(4, loader):
        for x, y in loader:
            fault(f"step {accelerator.global_step}")
            optimizer.zero_grad()
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step()
            if accelerator.sync_gradients:
                for name, it in net.state_dict().items():
                    average[name].lerp_(it, 0.1)
    accelerator.save_state("final")
    weights, (x, y) = digest(net.state_dict()), _toy.rows(64, 1).tensors
    net.load_state_dict(torch.load("final/average.pt"))
    report(weights=weights, loss=round(torch.nn.functional.cross_entropy(net(x), y).item(), 5))
else:
    due, job = Job().must_work(), Job(FAULT="" if CONTROL else "kill 0 step 30")
    verdict(
        job.last("loss") != due.last("loss"),
        f"exit {job.code}, the same weights: {job.last('weights') == due.last('weights')}, and "
        f"the saved average has a loss of {job.last('loss')}; due {due.last('loss')}, as in an "
        "undisturbed run",
    )
