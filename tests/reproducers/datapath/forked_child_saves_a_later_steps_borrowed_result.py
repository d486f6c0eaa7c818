#!/usr/bin/env python3
"""A rank hands a borrowed result to a forked worker, which saves it while the training goes on
(P19).

The worker holds the array all along, yet it saves the sum of a later step. --control: the parent
keeps the array too.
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
    for step in range(10):
        report = comm.all_reduce(np.full(1 << 20, step + 1, np.float32), borrow=True)
        if step == 0:
            kept = report.result if CONTROL else None
            worker = fork.Process(target=save, args=(path, report.result, disk_is_ready))
            worker.start()
    disk_is_ready.set()
    worker.join()
    say(saved=np.unique(np.load(path)).tolist() if worker.exitcode == 0 else "nothing")
