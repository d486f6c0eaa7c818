#!/usr/bin/env python3
"""A transactional job makes its group in each iteration's body, and keeps the four rules. One rank
is killed once, and `driftsum run --restart` starts it again. The job is due to finish with the
right state (P57, P8).

--control: no kill.
"""

import os
import re
import secrets
import subprocess
import sys
import tempfile

from _job import CONTROL, IS_RANK, verdict

if not IS_RANK:
    with tempfile.TemporaryDirectory() as folder:
        env = os.environ | dict(
            REPRODUCER_IS_RANK=f"{folder}/killed", DRIFTSUM_TOKEN=secrets.token_hex(16)
        )
        command = [
            "timeout",
            "-k5",
            "90",
            "driftsum",
            "run",
            "-n",
            "3",
            "--restart",
            "--",
            sys.executable,
            *sys.argv,
        ]
        done = subprocess.run(command, env=env, capture_output=True, text=True)
    errors = sorted(
        {
            line.partition("_errors.")[2][:130]
            for line in done.stderr.splitlines()
            if "_errors." in line
        }
    )
    finished = done.stdout.count("finished with 60.0")
    shares = set(re.findall(r"shares (\[.*?\])", done.stdout))
    verdict(
        finished != 3 or len(shares) != 1,
        f"{finished} ranks finished, and 3 were due. The exit code was {done.returncode}, with "
        f"{errors[-2:]}. The ranks' shares were {shares}",
    )

import time

import numpy as np

import driftsum

comm = driftsum.init(replica_size=1, max_missing=1, timeout="5s")
state, gradient = np.zeros(4), np.zeros(4)
comm.share_state(lambda: state, lambda saved: np.copyto(state, saved))
while comm.committed < 20:
    with comm.iteration(lambda: np.add(state, gradient, out=state)) as it:
        if (
            (comm.rank, it.number) == (2, 3)
            and not CONTROL
            and not os.path.exists(mark := os.environ["REPRODUCER_IS_RANK"])
        ):
            open(mark, "w").close()
            os.kill(os.getpid(), 9)
        time.sleep(0.4)
        # The first mean is 3 also without the killed rank. The others show who took part.
        gradient[:] = [3, *(3 * (rank == comm.rank) for rank in range(3))]
        comm.group(range(3), name="peers").all_reduce(gradient, op="avg")
assert state.all() and np.isclose(state[1:].sum(), 60), state
print(f"finished with {state[0]} and shares {state[1:].tolist()}")
