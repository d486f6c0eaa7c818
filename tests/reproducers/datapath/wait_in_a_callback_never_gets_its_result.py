#!/usr/bin/env python3
"""A callback makes a sum in a second group, as a two-level reduction does. Its peer is late, so
that times out, and the callback waits again on `error.handle`, as errors.md says. Once the peer has
called, that wait is due to give the result (P28).

--control: the main thread does the same.
"""

import threading
import time

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    mine, peers = run("ab", timeout="5s")
    need(peers.get("sum") == 2 and mine.get("timeouts"), (mine, peers))
    verdict(
        mine["sum"] != 2,
        f"the peer has the sum 2.0, and this rank {mine['sum']} after {mine['timeouts']} "
        "Timeouts in 14 s. 2.0 was due, after one",
    )

import numpy as np

import driftsum


def second_level(_):
    array, timeouts, deadline = np.ones(4), 0, time.monotonic() + 14

    def wait():
        return group.all_reduce(array)

    while time.monotonic() < deadline:
        try:
            wait()
            break
        except driftsum.Timeout as error:
            wait, timeouts = error.handle.wait, timeouts + 1
            time.sleep(0.01)
    say(sum=array[0], timeouts=timeouts)
    has_ended.set()


with driftsum.init() as comm:
    group, has_ended = comm.group([0, 1]), threading.Event()
    if comm.rank == 0:
        first = comm.all_reduce_async(np.ones(4))
        second_level(first.wait()) if CONTROL else first.add_done_callback(second_level)
        has_ended.wait(40)
    else:
        time.sleep(1)
        comm.all_reduce(np.ones(4))
        time.sleep(7)
        group.all_reduce(array := np.ones(4))
        say(sum=array[0])
