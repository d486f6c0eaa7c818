#!/usr/bin/env python
"""`DRIFTSUM_CHECKPOINTS` has one epoch, and the script resumes from its own checkpoint of two.

It must end as it does without the first, which `--control` leaves out.
"""

import os
import time
from pathlib import Path

from _job import CONTROL, ROLE, Job, digest, report, verdict

if not ROLE:
    ends = {}
    for it in ("lightning", "accelerate"):
        common = {"FRAMEWORK": it, "OWN": Path(f"{it}-own").resolve()}
        saves = {"DRIFTSUM_CHECKPOINTS": Path(it).resolve(), "DRIFTSUM_CHECKPOINT_EVERY": 0.001}
        if not CONTROL:
            Job(EPOCHS=1, **common, **saves).must_work()
        Job(EPOCHS=2, **common).must_work()
        ends[it] = [Job(EPOCHS=3, **common, **more).last("weights") for more in (saves, {})]
    verdict(any(got != due or not due for got, due in ends.values()), f"got and due: {ends}")

import _toy
import torch

epochs, own = int(os.environ["EPOCHS"]), os.environ["OWN"]
torch.manual_seed(epochs)
model = _toy.net()
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
if os.environ["FRAMEWORK"] == "lightning":
    import lightning

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            time.sleep(0.1 * (epochs == 1))
            return self.net(batch[0]).square().mean()

        def configure_optimizers(self):
            return optimizer

    (module := Module()).net = model
    trainer = _toy.lightning_trainer(max_epochs=epochs, enable_checkpointing=False)
    trainer.fit(module, _toy.loader(32, 0), ckpt_path=own if epochs == 3 else None)
    save = trainer.save_checkpoint
else:
    accelerator = _toy.accelerator()
    model, optimizer, loader = accelerator.prepare(model, optimizer, _toy.loader(32, 0))
    if epochs == 3:
        accelerator.load_state(own)
    for _ in accelerator.epochs(epochs, loader):
        for x, _ in loader:
            time.sleep(0.1 * (epochs == 1))
            accelerator.backward(model(x).square().mean())
            optimizer.step()
            optimizer.zero_grad()
    save = accelerator.save_state
if epochs == 2:
    save(own)
report(weights=digest(model.state_dict()))
