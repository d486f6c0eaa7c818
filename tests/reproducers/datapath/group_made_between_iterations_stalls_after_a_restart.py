#!/usr/bin/env python3
"""A transactional job makes a new group before each iteration. One rank is killed once, and
`driftsum run --restart` starts it again. The job is due to finish with the right state (P57, P8).

--control: no kill.
"""

import os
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
    verdict(
        finished != 3,
        f"{finished} ranks finished, and 3 were due. The exit code was {done.returncode}, with "
        f"{errors[-2:]}",
    )

import time

import numpy as np

import driftsum

comm = driftsum.init(replica_size=1, max_missing=1, timeout="5s")
state, gradient = np.zeros(4), np.zeros(4)
comm.share_state(lambda: state, lambda saved: np.copyto(state, saved))
while comm.committed < 20:
    peers = comm.group(range(3), name="peers")
    with comm.iteration(lambda: np.add(state, gradient, out=state)) as it:
        if (
            (comm.rank, it.number) == (2, 3)
            and not CONTROL
            and not os.path.exists(mark := os.environ["REPRODUCER_IS_RANK"])
        ):
            open(mark, "w").close()
            os.kill(os.getpid(), 9)
        time.sleep(0.4)
        # The mean is 3 also in the iterations that go on without the killed rank.
        gradient[:] = 3
        peers.all_reduce(gradient, op="avg")
print("finished with", state[0])
