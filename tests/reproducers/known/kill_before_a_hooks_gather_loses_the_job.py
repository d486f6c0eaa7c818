#!/usr/bin/env python3
"""A hook gathers the loss after each step, only to print it. One rank is killed there, and the
survivor dies with the only state. P8, P200.
"""

from _job import verdict
from _lightning import both, weights

calm, other, code = both("""
class Model(Base):
    fatal_step = None
    def on_train_batch_end(self, outputs, *_):
        if RANK == 1 and self.global_step == 11: die_once()
        say("mean loss", self.all_gather(outputs["loss"]).mean().item())
""")
verdict(
    code != 0 or weights(other) != weights(calm),
    f"the job ended with code {code} and weights {weights(other)}; due: 0 and {weights(calm)}",
)
