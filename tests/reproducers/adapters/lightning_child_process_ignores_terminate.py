#!/usr/bin/env python
"""A callback ends a process of its own with `terminate()`. Another has an `on_exception` hook.

The child must end. `--control` leaves the hook out.
"""

import multiprocessing
import time

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    is_alive = Job().must_work().last("is_alive")
    verdict(is_alive, f"the child is alive 5 s after terminate(): {is_alive}")

import _toy
import lightning
import torch


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()

    def training_step(self, batch, index):
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)

    def on_train_epoch_end(self):
        started = multiprocessing.Event()
        child = multiprocessing.Process(target=lambda: (started.set(), time.sleep(60)))
        child.start()
        started.wait()
        child.terminate()
        child.join(5)
        report(is_alive=child.is_alive())
        child.kill()


class Alert(lightning.Callback):
    def on_exception(self, trainer, module, error):
        print(error)


lightning.seed_everything(0)
trainer = _toy.lightning_trainer(max_epochs=1, callbacks=[] if CONTROL else [Alert()])
trainer.fit(Module(), _toy.loader(16, 0))
