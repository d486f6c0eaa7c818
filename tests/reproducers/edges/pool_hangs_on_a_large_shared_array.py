#!/usr/bin/env python3
"""A table of 80 MiB is broadcast into a shared array, and never changes. A `multiprocessing.Pool`
sums its rows. Each worker ends by SIGSEGV, and `map` waits for ever. --control: 40 MiB.
"""

import multiprocessing

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")
    need(all("outcome" in it for it in said), said)
    outcomes = [it["outcome"] for it in said]
    verdict(outcomes != ["right sums"] * 2, f"the pools gave {outcomes}")

import numpy as np

import driftsum


def row_sum(row):
    return int(table[row].sum())


with driftsum.init() as comm:
    table = comm.empty((40 if CONTROL else 80, 1 << 20), np.uint8)
    table[:] = comm.rank + 1
    comm.broadcast(table, 0)
    with multiprocessing.get_context("fork").Pool(2) as pool:
        try:
            sums = pool.map_async(row_sum, range(2)).get(15)
            say(outcome="right sums" if sums == [1 << 20] * 2 else sums)
        except multiprocessing.TimeoutError:
            say(outcome="no answer in 15 s")
