#!/usr/bin/env python
"""A hook at the start of epoch 1 adds a forward hook to a layer, and waits in a barrier.

Two ranks die together in that epoch, as with their host. Each replacement must add one forward
hook. So it is in a resume from an automatic checkpoint. With `--control` there is no such barrier.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    due = Job(ranks=3).must_work()
    got = Job(ranks=3, FAULT="kill 1 step 5;kill 2 step 5")
    ends = [(it.code, sorted(it.all("hooks", None)), it.last("weights")) for it in (due, got)]
    verdict(ends[0] != ends[1], f"exit code, forward hooks and weights: {ends[1]} for {ends[0]}")

import _toy
import lightning
import torch


class Module(lightning.LightningModule):
    def on_train_epoch_start(self):
        if self.current_epoch == 1:
            self.net[1].register_forward_hook(lambda _, __, output: output * 0.9)
        if not CONTROL:
            self.trainer.strategy.barrier()

    def training_step(self, batch):
        # Neither death may keep the other rank from coming to its own.
        torch.distributed.barrier()
        fault(f"step {self.global_step}")
        return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


torch.manual_seed(0)
(module := Module()).net = net = _toy.net()
_toy.lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module, _toy.loader(48, 0))
report(hooks=len(net[1]._forward_hooks), weights=digest(net.state_dict()))
