#!/usr/bin/env python3
"""A rank forks a worker to save step 0's sum, which lies in a shared array, while the training goes
on.

The worker saves the sum of a later step, with no error. api.md excuses that with a note. --control:
an ordinary array.
"""

import multiprocessing
import os
import tempfile

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")[0]
    need("saved" in said, said)
    verdict(
        said["saved"] not in ([2.0], "nothing"),
        f"the worker saved {said['saved']} as step 0's sum, and [2.0] or a failure was due",
    )

import numpy as np

import driftsum


def save(path, array, disk_is_ready):
    disk_is_ready.wait()
    np.save(path, array)


fork = multiprocessing.get_context("fork")
with driftsum.init() as comm, tempfile.TemporaryDirectory() as folder:
    path, disk_is_ready = os.path.join(folder, "step0.npy"), fork.Event()
    array = (np.empty if CONTROL else comm.empty)(1 << 20, np.float32)
    for step in range(10):
        array[:] = step + 1
        comm.all_reduce(array)
        if step == 0:
            worker = fork.Process(target=save, args=(path, array, disk_is_ready))
            worker.start()
    disk_is_ready.set()
    worker.join()
    say(saved=np.unique(np.load(path)).tolist() if worker.exitcode == 0 else "nothing")
