#!/usr/bin/env python3
"""Rank 0 posts 16 messages of 64 MiB, and rank 1 is late. On a host of 8 GiB, steps which no local
rank has called must take at most 512 MiB of its agent's memory.

--control: 4 messages.
"""

import pathlib
import resource
import time

from _job import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")[1]
    need(said["code"] == 0, said)
    verdict(
        said["mib"] > 600,
        f"the late rank's agent held {said['mib']} MiB of results before any call, and at most "
        "512 were due",
    )

import numpy as np

import driftsum

with driftsum.init() as comm:
    array, tags = comm.empty(64 << 20, np.uint8), range(4 if CONTROL else 16)
    # A larger host spares more than 512 MiB.
    resource.prlimit(comm.agent_pid, resource.RLIMIT_AS, (8 << 30, resource.RLIM_INFINITY))
    comm.barrier()
    if comm.rank == 0:
        for handle in [comm.send_async(array, 1, tag) for tag in tags]:
            handle.wait()
    else:
        time.sleep(10)
        status = pathlib.Path(f"/proc/{comm.agent_pid}/status").read_text()
        say(mib=int(status.split("RssShmem:")[1].split()[0]) >> 10)
        for tag in tags:
            comm.recv(array, 0, tag)
