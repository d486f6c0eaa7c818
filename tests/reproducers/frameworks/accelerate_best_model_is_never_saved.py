#!/usr/bin/env python3
"""Rank 0 is killed during an epoch's evaluation. That epoch's accelerator.save() then writes
nothing.

All ranks call it, and the best figure is registered for checkpointing, as the guide asks. So the
job records the epoch as its best, and exits with 0, while best.pt holds an earlier epoch's weights.
"""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if ROLE:
    import _toy
    import torch
    from torch.nn.functional import cross_entropy

    class Best:
        loss, epoch = 1e9, None

        def state_dict(self):
            return {"loss": self.loss, "epoch": self.epoch}

        def load_state_dict(self, state):
            vars(self).update(state)

    def validate():
        losses = []
        for x, y in val:
            fault(f"evaluation {epoch}")
            with torch.no_grad():
                losses.append(
                    accelerator.gather_for_metrics(cross_entropy(model(x), y, reduction="none"))
                )
        return torch.cat(losses).mean().item()

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    model = _toy.net()
    model, optimizer, train, val = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.2), _toy.loader(48, 1), _toy.loader(48, 2)
    )
    accelerator.register_for_checkpointing(best := Best())
    for epoch in accelerator.epochs(4, train):
        for x, y in train:
            # The last epoch has bad labels, so that it isn't the best.
            accelerator.backward(cross_entropy(model(x), y if epoch < 3 else (y + 1) % 3))
            optimizer.step(), optimizer.zero_grad()
        if (loss := accelerator.evaluate(validate)) < best.loss:
            best.loss, best.epoch = loss, epoch
            accelerator.wait_for_everyone()
            accelerator.save(
                {"epoch": epoch, "model": accelerator.get_state_dict(model)}, "best.pt"
            )
    accelerator.wait_for_everyone()
    report(best=best.epoch, saved=torch.load("best.pt")["epoch"])
    accelerator.end_training()
else:
    job = Job(FAULT="" if CONTROL else "kill 0 evaluation 2")
    best, saved = job.last("best"), job.last("saved")
    verdict(
        job.code == 0 and best != saved,
        f"exit {job.code}, best.pt is of epoch {saved}; due epoch {best}, which the job reports "
        "as its best",
    )
