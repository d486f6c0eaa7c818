#!/usr/bin/env python
"""Every fourth batch sets the scale of the loss, which the next three use.

A replacement's rehearsal deletes the job's scale, so each new process fails in that step.
With `--control` no rank is killed.
"""

import os
import signal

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
    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        loss = criterion(self.net(batch[0]), batch[1])
        if index % 4 == 0:
            self.scale = 1 / loss.item()
        return loss * self.scale

    def configure_optimizers(self):
        return torch.optim.SGD(self.net.parameters(), 0.1)


module = Module()
module.net = net
trainer = _toy.lightning_trainer(max_epochs=1, enable_checkpointing=False)
try:
    trainer.fit(module, _toy.loader(96, 0))
except AttributeError:
    if (OUT / "failed").exists():
        # The second replacement has fared as the first, and so would every other.
        os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
    (OUT / "failed").touch()
    raise
report(end=digest(net.state_dict()))
