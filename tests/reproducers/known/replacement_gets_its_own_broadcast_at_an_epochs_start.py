#!/usr/bin/env python3
"""Rank 0 chooses each epoch's label smoothing, and broadcasts it. Rank 1's replacement gets its own
placeholder. P200, P14.
"""

from _job import verdict
from _lightning import both, weights

calm, other, code = both("""
class Model(Base):
    def on_train_epoch_start(self):
        smoothing = 0.3 / (1 + self.current_epoch) if self.trainer.is_global_zero else 0.0
        self.smoothing = self.trainer.strategy.broadcast(smoothing, src=0)
        if self.current_epoch == 1: say("GOT", self.smoothing)
    def loss(self, logits, labels):
        return super().loss(logits, labels * (1 - self.smoothing) + self.smoothing / 2)
""")
verdict(
    code != 0 or weights(other) != weights(calm),
    f"epoch 1's broadcast gave {other.find('GOT (.*)')}; the job ended with code {code} and "
    f"weights {weights(other)}; due: {weights(calm)}",
)
