"""An ordinary transactional program, which notes each commit."""

import os
import time

import numpy as np
from _hosts import note

import driftsum

state = {"count": 0}
with driftsum.init() as comm:
    comm.share_state(lambda: state, state.update)
    while comm.committed < 100_000:
        with comm.iteration(lambda: state.update(count=state["count"] + 1)) as it:
            time.sleep(0.05)
            comm.all_reduce(total := np.array([int(os.environ.get("SCALE", 1))]))
        if it.committed:
            note(count=state["count"], total=int(total[0]))
