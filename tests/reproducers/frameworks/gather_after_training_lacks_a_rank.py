#!/usr/bin/env python3
"""A rank is killed during trainer.predict(), with max_missing=0. self.all_gather() then returns the
survivors' rows as if they were all, and rank 0 writes its predictions from those."""

from _job import CONTROL, ROLE, Job, fault, report, verdict

if ROLE:
    import _toy
    import lightning
    import torch

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net, self.outputs = _toy.net(), []

        def training_step(self, batch, index):
            return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

        def predict_step(self, batch, index):
            fault(f"predict {index}")
            self.outputs.append(self.net(batch[0]))

        def on_predict_epoch_end(self):
            rows = self.all_gather(torch.cat(self.outputs)).flatten(0, 1)
            report(rows={"rows": len(rows), "distinct": len(rows.unique(dim=0))})

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning.seed_everything(0)
    trainer = _toy.lightning_trainer(max_epochs=1)
    trainer.fit(module := Module(), _toy.loader(48, 1))
    trainer.predict(module, _toy.loader(48, 2))
else:
    killed = Job(ranks=3, FAULT="" if CONTROL else "kill 2 predict 1")
    paused = Job(ranks=3, FAULT="" if CONTROL else "pause15 0 predict 1", DRIFTSUM_MAX_MISSING=1)
    due = {"rows": 48, "distinct": 48}
    is_bug = any(it != due for job in (killed, paused) for it in job.all("rows", None))
    verdict(
        is_bug,
        f"rank 0 gathered {killed.last('rows')} after a kill (exit {killed.code}), and "
        f"{paused.last('rows')} after its own "
        f"pause of 15 s with max_missing=1 (exit {paused.code}); due {due}, or an error",
    )
