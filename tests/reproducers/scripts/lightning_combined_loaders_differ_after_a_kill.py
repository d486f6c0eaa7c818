#!/usr/bin/env python
"""A module trains for two epochs from a `CombinedLoader` of two loaders of unequal lengths.

It must end with Gloo's weights after a kill in each epoch, and after a pre-emption. With
`--control` there is no fault.
"""

from _job import CONTROL, ROLE, Job, digest, fault, report, verdict

if not ROLE:
    right = Job("gloo").must_work().last("weights")
    cases = [{"FAULT": "kill 1 step 2;kill 0 step 7"}]
    cases.append({"FAULT": "preempt 0 step 2", "launches": 2, "DRIFTSUM_CHECKPOINTS": "saved"})
    seen = [Job(**it).last("weights") for it in ([{}] if CONTROL else cases)]
    verdict(set(seen) != {right}, f"the weights are {seen}, and on Gloo {right}")

import _toy
import lightning
import torch
from lightning.pytorch.utilities import CombinedLoader

torch.manual_seed(0)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = _toy.net()

    def training_step(self, batch, index):
        fault(f"step {self.global_step}")
        return sum(torch.nn.functional.cross_entropy(self.net(x), y) for x, y in batch)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


loaders = CombinedLoader([_toy.loader(40, 1), _toy.loader(16, 2)], "max_size_cycle")
_toy.lightning_trainer(max_epochs=2, enable_checkpointing=False).fit(module := Module(), loaders)
report(weights=digest(module.state_dict()))
