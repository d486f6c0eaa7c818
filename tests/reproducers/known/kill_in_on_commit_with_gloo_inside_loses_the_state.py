#!/usr/bin/env python3
"""With Gloo inside, `on_commit` gathers across replicas, and then sums within its own. One rank is
killed there, so the gather raises on only one rank of the other replica, whose mate waits in Gloo.

That replica must start again, but first hand its state on (P8, P60). With --control the sum within
the replica comes first.
"""

from _job import CONTROL
from _tied import must_outlive_one_kill

must_outlive_one_kill(f"""
def on_commit(commit):
    if {CONTROL}: dist.all_reduce(torch.ones(1), group=inside)
    if commit.iteration == 5 and RANK == 2: wait_for("gathered"), die_once()
    dist.all_gather([torch.ones(1), torch.ones(1)], torch.ones(1), group=across)
    if commit.iteration == 5 and RANK == 1: once("gathered")
    if not {CONTROL}: dist.all_reduce(torch.ones(1), group=inside)
driftsum.torch.Replica(model, optimizer, on_commit=on_commit).run(20, step)
say("FINISHED")
""")
