#!/usr/bin/env python
"""Ranks sum a shared array of 96 MiB, with 72 MiB to spare under `ulimit -d`. A wait times out.

Its rank takes the array back as private memory, with no check that there is room. It then dies at
its next allocation, with its shard's only copy. In the control it has 1 GiB to spare.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import os
with driftsum.init(replica_size=2) as comm:
    comm.share_state(lambda: 0, lambda loaded: None)
    gradient = comm.empty(24 << 20)
    while comm.committed < 8:
        if comm.committed == 2:
            used = int(open("/proc/self/statm").read().split()[5]) * resource.getpagesize()
            resource.setrlimit(resource.RLIMIT_DATA, (used + ({1024 if CONTROL else 72} << 20), -1))
        with comm.iteration(lambda: None) as it:
            bytearray(33 << 20)  # A batch.
            handle = comm.all_reduce_async(gradient) if RANK == 0 else None
            if it.number == 5 and RANK == 0 and not os.path.exists("timed-out"):
                try:
                    handle.wait(0.1)
                except driftsum.Timeout:
                    open("timed-out", "w").close()
            elif it.number == 5:
                wait_for("timed-out")
            (handle or comm.all_reduce_async(gradient)).wait()
        if it.committed:
            note("commit", count=comm.committed)
"""


def scenario():
    job = Job(PROGRAM, 2)
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    text = f"launchers exited with {job.codes()} after {job.count()} commits of 8"
    return job.count() == 8, text


main(scenario)
