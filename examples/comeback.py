"""Gradient descent in plain NumPy, in which rank 1 crashes, is restarted, and rejoins.

driftsum run -n 4 --restart -- python examples/comeback.py
"""

import hashlib
import os
import signal

import numpy as np

import driftsum

ITERATIONS = 100

with driftsum.init() as comm:
    inputs = np.random.default_rng(comm.rank).standard_normal((256, 16))
    targets = inputs @ np.arange(16.0)
    weights = np.zeros(16)

    def load(saved: np.ndarray) -> None:
        weights[:] = saved

    # On the job's first start this does nothing. After a restart it fetches the others' weights.
    comm.rejoin(load)
    comm.share_state(lambda: weights)

    # Each iteration makes two calls.
    while (iteration := comm.step // 2) < ITERATIONS:
        gradient, loss = np.zeros(16), np.zeros(1)
        try:
            with comm.iteration():
                # A rank that is catching up only needs what the others got.
                if comm.lag == 0:
                    errors = inputs @ weights - targets
                    gradient[:], loss[:] = errors @ inputs / len(inputs), np.mean(errors**2)
                comm.all_reduce(gradient, op="avg")
                if comm.founder and (comm.rank, iteration) == (1, 30):
                    os.kill(os.getpid(), signal.SIGKILL)
                comm.all_reduce(loss, op="avg")
                weights -= 0.1 * gradient
        except (driftsum.FellBehind, driftsum.AgentLost):
            comm.rejoin(load)

    print(f"loss {loss[0]:.1e}, weights {hashlib.sha256(weights).hexdigest()[:12]}")
