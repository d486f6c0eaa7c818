#!/usr/bin/env python3
"""Rank 0 runs out of work, posts a last message for rank 1 and closes, with no error. The others go
on without it, as `max_missing` allows, and rank 1 then receives. It is due to get the message,
since rank 0 had called that step (P49).

--control: rank 1 receives before the others' next sum.
"""

import time

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    sender, receiver, _ = run("abc", max_missing=1, timeout="40s")
    need("got" in receiver, receiver)
    verdict(
        sender["code"] == 0 and receiver["got"] != 42,
        f"the sender exited with {sender['code']}, and the receiver got {receiver['got']}. 42 "
        "was due",
    )

import numpy as np

import driftsum


def receive():
    try:
        comm.recv(message := np.zeros(4, int), 0)
        say(got=int(message[0]))
    except driftsum.Error as error:
        say(got=repr(error))


with driftsum.init() as comm:
    comm.all_reduce(np.ones(4))
    if comm.rank == 0:
        comm.send_async(np.full(4, 42), 1)
    else:
        time.sleep(13)  # An evaluation, during which rank 0's close() returns.
        if comm.rank == 1 and CONTROL:
            receive()
        comm.all_reduce(np.ones(4))
        if comm.rank == 1 and not CONTROL:
            receive()
