"""train.py COUNT [STEP]: an ordinary transactional program. Each iteration adds STEP from every
rank to its state.
"""

import sys
import time

import numpy as np

import driftsum

count, step = int(sys.argv[1]), int((sys.argv[2:] or [1])[0])
state, total, first = {"sum": 0}, np.zeros(1, np.int64), None
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: state, state.update)
    while comm.committed < count:
        with comm.iteration(lambda: state.update(sum=state["sum"] + int(total[0]))) as it:
            if first is None:
                print("begins at", first := it.number, flush=True)
            time.sleep(0.05)
            total[:] = step
            comm.all_reduce(total)
        if it.committed and comm.rank == 0:
            print("committed", comm.committed, "sum", state["sum"], flush=True)
