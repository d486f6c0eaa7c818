#!/usr/bin/env python3
"""Rank 1 forks a child to save a borrowed result, and leaves the job. The child closes what it has
inherited, as a daemon does. Rank 0 goes on, on the same host, and the child's result turns into a
later step's. --control: the child keeps its descriptors.
"""

import os
import select
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("aa", max_missing=1, patience="60s")
    need("child" in said[1], said)
    verdict(said[1]["child"] != [2], f"the child read {said[1]['child']}, and [2.0] was due")

import numpy as np

import driftsum


def wait_for(path):
    deadline = time.monotonic() + 60
    while not os.path.exists(path) and time.monotonic() < deadline:
        time.sleep(0.02)


with driftsum.init() as comm:
    ones = np.ones(1 << 20, np.float32)
    result = comm.all_reduce(ones, borrow=True).result
    if comm.rank == 1 and not os.fork():
        if not CONTROL:
            os.closerange(3, 1000)
        open("detached", "w").close()
        wait_for("trained")
        say(child=np.unique(result).tolist())
        open("saved", "w").close()
        os._exit(0)
    del result
    if comm.rank == 1:
        with open("parent", "w") as file:
            file.write(str(os.getpid()))
    comm.barrier()
    if comm.rank == 0:
        wait_for("detached")
        with open("parent") as file:
            parent = os.pidfd_open(int(file.read()))
        select.select([parent], [], [], 60)
        for step in range(30):
            comm.all_reduce(ones * (10 + step), borrow=True)
            time.sleep(0.05)
        open("trained", "w").close()
        wait_for("saved")
