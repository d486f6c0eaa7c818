#!/usr/bin/env python3
"""OnExceptionCheckpoint saves when training fails, always under one name. The job fails at step 5,
is resumed from that file, and fails at step 21. The file must then hold step 21, as with --gloo.
"""

import os
import sys

from _job import CONTROL, OUT, PORT, ROLE, Job, verdict

if ROLE:
    import _toy
    import lightning
    import torch
    from lightning.pytorch.callbacks import OnExceptionCheckpoint

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = _toy.net()

        def training_step(self, batch, index):
            if self.global_step == int(os.environ["FAILS_AT"]):
                raise (
                    KeyboardInterrupt
                    if "--ctrl-c" in sys.argv
                    else OSError("the data's server is down")
                )
            return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    lightning.seed_everything(0)
    saver = OnExceptionCheckpoint(OUT)
    trainer = _toy.lightning_trainer(max_epochs=4, callbacks=[saver])
    trainer.fit(
        Module(),
        _toy.loader(64, 1),
        ckpt_path=saver.ckpt_path if os.path.exists(saver.ckpt_path) else None,
    )
else:
    import torch

    job = Job(PORT, after=None if CONTROL else Job(PORT, FAILS_AT=5), FAILS_AT=21)
    file = job.out / "on_exception.ckpt"
    step = torch.load(file, weights_only=False)["global_step"] if file.exists() else None
    verdict(
        step != 21 and not job.was_refused,
        f"exit {job.code}, and the checkpoint holds step {step}; due 21",
    )
