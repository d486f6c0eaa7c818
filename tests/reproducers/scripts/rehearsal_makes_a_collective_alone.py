#!/usr/bin/env python
"""Four steps after they last did, the ranks sum their losses to weigh the next steps.

A replacement's rehearsal thinks that this is due, and calls alone. The job hangs.
With `--control` no rank is killed.
"""

import os
import signal
import threading

from _job import CONTROL, OUT, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job().must_work()
    got = Job(FAULT="" if CONTROL else "kill 1 step 6")
    ends = [(it.code, it.last("end", 0), it.last("end", 1)) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code and each rank's result: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch

torch.manual_seed(0)
net, criterion = _toy.net(), torch.nn.CrossEntropyLoss()


class Module(lightning.LightningModule):
    last, weight = 0, 1.0

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = criterion(self.net(batch[0]), batch[1])
        if self.global_step - self.last >= 4:
            self.last, total = self.global_step, loss.detach().clone()
            watchdog = threading.Timer(8, end_the_job)
            if self.global_step % 4 and not os.environ.get("PATIENT"):
                # Only a call that no other rank makes is timed.
                watchdog.start()
            try:
                torch.distributed.all_reduce(total)
            finally:
                watchdog.cancel()
            self.weight = 1 / total.item()
        return loss * self.weight

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


def end_the_job():
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
trainer.fit(module, _toy.loader(96, 0))
report(end=digest(net.state_dict()))
