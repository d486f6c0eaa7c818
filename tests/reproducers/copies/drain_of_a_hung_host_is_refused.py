#!/usr/bin/env python
"""A host's rank hangs, and the job trains on without it. The operator drains that host.

That costs the job nothing, so it must be granted. In the control the rank doesn't hang.
"""

import os
import subprocess

from _job import CONTROL, Job, main

PROGRAM = f"""
weights = np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        time.sleep(1800 if RANK == 2 and weights[0] >= 10 and {not CONTROL} else 0.05)
        comm.barrier()
    note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 3, patience=2, max_missing=1)
    job.launch()
    job.expect("commit", count=30)
    env = os.environ | {f"DRIFTSUM_{k.upper()}": str(v) for k, v in job.settings.items()}
    env |= {"DRIFTSUM_SEEDS": "127.0.0.1:14601"}
    command = ["driftsum", "drain", "2"]
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=90, check=False)
    text = f"drain exited with {done.returncode} at {job.count()} commits: {done.stderr.strip()}"
    return done.returncode == 0, text


main(scenario)
