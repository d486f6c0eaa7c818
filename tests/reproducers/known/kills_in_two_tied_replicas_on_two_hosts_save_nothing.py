#!/usr/bin/env python3
"""With Gloo inside, each of two hosts has one replica. A rank of each is killed at the same time.

Every shard has a live copy, so the job must go on from what those save (P8, P60). With --control
each rank has a host of its own.
"""

from _job import CONTROL
from _tied import KILL_TWO, must_outlive_one_kill

must_outlive_one_kill(
    KILL_TWO
    + """
driftsum.torch.Replica(model, optimizer).run(20, lambda i: [i == 5 and kill_two(), step(i)])
say("FINISHED")
""",
    hosts=4 if CONTROL else 2,
    checkpoints="saved",
)
