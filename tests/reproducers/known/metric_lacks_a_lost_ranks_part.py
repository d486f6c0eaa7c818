#!/usr/bin/env python3
"""The training AUROC keeps lists. After one kill, with `max_missing` at 0, an epoch's figure lacks
samples. P3, P200.
"""

from _job import verdict
from _lightning import both

calm, other, code = both("""
class Model(Base):
    def __init__(self):
        super().__init__()
        self.auroc, self.seen = torchmetrics.AUROC("binary"), torchmetrics.CatMetric()
    def loss(self, logits, labels):
        self.auroc.update(logits.detach().sigmoid(), labels.long())
        self.seen.update(labels)
        return super().loss(logits, labels)
    def on_train_epoch_end(self):
        say(
            f"EPOCH {self.current_epoch} AUROC {self.auroc.compute():.4f} of {self.seen.compute().numel()} samples"
        )
        self.auroc.reset(), self.seen.reset()
""")  # noqa: E501
got, due = (sorted(set(it.find("EPOCH 1 (.*)"))) for it in (other, calm))
verdict(
    code != 0 or any(it not in due and "nan" not in it for it in got),
    f"epoch 1 gave {got}, and the job ended with code {code}; due: {due}",
)
