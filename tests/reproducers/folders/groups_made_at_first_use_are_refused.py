#!/usr/bin/env python
"""A script makes its group for training and its group for evaluation when it first needs each.

No fault occurs, so it must finish. With --control it makes both before its loop.
"""

from _support import CONTROL, run, script, verdict

script(f"""
import functools
import numpy as np
import driftsum

with driftsum.init(replica_size=1) as comm:
    state = np.zeros(4)
    comm.share_state(lambda: state, lambda saved: np.copyto(state, saved))
    group_for = functools.cache(lambda purpose: comm.group([0, 1]))
    if {CONTROL}:
        group_for("training"), group_for("evaluation")
    while comm.committed < 10:
        with comm.iteration(lambda: None) as it:
            group_for("training").barrier()
            if it.number % 5 == 4:
                group_for("evaluation").barrier()
        print(f"committed {{comm.committed}}")
""")
job = run("-n 2")
verdict(job.committed() < 10, f"{job.committed()} of 10 commits {job.find('ConfigError.*')[:1]}")
