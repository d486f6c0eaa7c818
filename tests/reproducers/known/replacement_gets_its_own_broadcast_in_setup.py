#!/usr/bin/env python3
"""Rank 0 works a class weight out in `setup`, and broadcasts it. Rank 1's replacement gets its own
placeholder. P200, P14.
"""

from _job import verdict
from _lightning import both, weights

calm, other, code = both("""
class Model(Base):
    def setup(self, stage):
        weight = float((1 - labels).sum() / labels.sum()) if self.trainer.is_global_zero else 1.0
        self.weight = self.trainer.strategy.broadcast(weight, src=0)
        say(f"GOT {self.weight:.3f}")
    def loss(self, logits, labels):
        return torch.nn.functional.binary_cross_entropy_with_logits(
            logits, labels, pos_weight=torch.tensor(self.weight)
        )
""")
verdict(
    code != 0 or weights(other) != weights(calm),
    f"the broadcast gave {other.find('GOT (.*)')}; the job ended with code {code} and weights "
    f"{weights(other)}; due: {weights(calm)}",
)
