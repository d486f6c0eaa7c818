#!/usr/bin/env python3
"""A callback warms a loss up by a count in a dictionary, which a replacement begins again."""

from _job import verdict
from _lightning import both, weights

calm, other, code = both("""
class WarmUp(lightning.Callback):
    def __init__(self):
        self.counts = {"batches": 0}
    def on_train_batch_start(self, trainer, module, *_):
        module.scale = min(1.0, (1 + self.counts["batches"]) / 10)
    def on_train_batch_end(self, *_):
        self.counts["batches"] += 1

class Model(Base):
    def loss(self, logits, labels):
        return self.scale * super().loss(logits, labels)

callbacks = [WarmUp()]
""")
verdict(
    code == 0 and weights(other) != weights(calm),
    f"the job ended with code {code} and weights {weights(other)}; due: {weights(calm)}, or an "
    "error",
)
