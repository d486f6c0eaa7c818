#!/usr/bin/env python
"""A C library's state is a `ctypes.create_string_buffer`, which is plain bytes. A healthy job ends
with `InvalidArgument` after its first commit. In the control the buffer's items are `c_ubyte`.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import ctypes
state = (ctypes.c_ubyte * 8)() if {CONTROL} else ctypes.create_string_buffer(8)
count = ctypes.c_int64.from_buffer(state)
def update():
    count.value += 1
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: state, lambda loaded: ctypes.memmove(state, loaded, 8))
    while comm.committed < 25:
        if (RANK, comm.committed, RESTARTS) == (1, 20, 0):
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(update) as it:
            comm.barrier()
        if it.committed:
            note("commit", count=count.value)
"""


def scenario():
    job = Job(PROGRAM, 2, "--restart --max-restarts 2", timeout=20)
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    text = f"launchers exited with {job.codes()} after {job.count()} commits of 25"
    return len(job.events("commit", count=25)) == 2, text


main(scenario)
