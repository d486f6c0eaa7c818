#!/usr/bin/env python3
"""Lightning: one model is pretrained, tested and exported, then fine-tuned. Rank 0 is killed in the
second fit. Its replacement tests and exports "the first stage" again, with untrained weights."""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if ROLE:
    import _toy
    import lightning
    import torch

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net, self.shift = _toy.net(), 0

        def training_step(self, batch, index):
            fault(f"stage {self.shift} step {self.global_step}")
            return torch.nn.functional.cross_entropy(
                self.net(batch[0]), (batch[1] + self.shift) % 3
            )

        def test_step(self, batch, index):
            self.log(
                "accuracy",
                (self.net(batch[0]).argmax(1) == batch[1]).float().mean(),
                sync_dist=True,
            )

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.5)

    lightning.seed_everything(0)
    first = _toy.lightning_trainer(max_epochs=2)
    first.fit(module := Module(), _toy.loader(48, 1))
    figures = first.test(module, _toy.loader(48, 2), verbose=False)
    if first.is_global_zero:
        torch.save(module.state_dict(), "pretrained.pt")
    module.shift = 1
    _toy.lightning_trainer(max_epochs=2).fit(module, _toy.loader(48, 1))
    report(
        first={
            "accuracy": round(figures[0]["accuracy"], 3),
            "pretrained.pt": digest(torch.load("pretrained.pt")),
        }
    )
else:
    due, job = (
        Job().must_work().last("first"),
        Job(FAULT="" if CONTROL else "kill 0 stage 1 step 9"),
    )
    verdict(
        job.code == 0 and job.last("first") != due,
        f"exit {job.code}, the first stage has {job.last('first')}; due {due}, as before the kill",
    )
