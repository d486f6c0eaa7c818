#!/usr/bin/env python3
"""With Gloo inside, one rank of each replica is killed while their mates wait for them in `record`.

The job must go on from what those two save (P8, P60). With --control they wait in a body.
"""

from _job import CONTROL
from _tied import KILL_TWO, must_outlive_one_kill

must_outlive_one_kill(
    KILL_TWO
    + f"""
def body(i):
    if {CONTROL} and i == 5: kill_two()
    step(i)
replica = driftsum.torch.Replica(model, optimizer)
replica.run(10, body)
replica.record(kill_two)
replica.run(20, body)
say("FINISHED")
""",
    hosts=4,
    checkpoints="saved",
)
