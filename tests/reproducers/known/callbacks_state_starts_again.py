#!/usr/bin/env python3
"""A callback counts batches, to warm a loss's weight up. In a replacement it counts from 0, and the
weights change in silence. P200.
"""

from _job import verdict
from _lightning import both, weights

calm, other, code = both("""
class WarmUp(lightning.Callback):
    def __init__(self):
        self.batches = 0
    def on_train_batch_start(self, trainer, module, *_):
        module.scale = min(1.0, (1 + self.batches) / 10)
    def on_train_batch_end(self, *_):
        self.batches += 1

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
