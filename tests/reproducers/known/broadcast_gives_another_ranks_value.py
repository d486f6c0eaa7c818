#!/usr/bin/env python3
"""With `max_missing`, a broadcast from rank 0, which is out, gives all the placeholder of rank 1.
P14, P25.
"""

from _job import CONTROL, Job, verdict
from _lightning import BASE, FIT

job = Job(
    BASE
    + """
class Model(Base):
    fatal_step = None
    def on_train_batch_start(self, *_):
        if RANK == int(sys.argv[1]) and self.global_step == 11: die_once()
    def on_train_epoch_start(self):
        say(
            f"EPOCH {self.current_epoch} GOT",
            self.trainer.strategy.broadcast(0.3 if RANK == 0 else None, src=0),
        )
"""
    + FIT,
    ranks=3,
    flags=[],
    max_missing=1,
).start("2" if CONTROL else "0", "fault")
job.until("KILLED")
job.sees("(?s)EPOCH 2 GOT.*EPOCH 2 GOT", 30)
got = job.find("EPOCH 2 GOT (.*)")
verdict(set(got) - {"0.3"}, f"the broadcast from rank 0 gave {got}; due: 0.3, a wait or an error")
