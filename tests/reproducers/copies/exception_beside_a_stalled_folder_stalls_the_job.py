#!/usr/bin/env python
"""The folder's disk hangs, and training goes on. Then one rank of two replicas raises.

It must be restarted and healed at once, since the other replica has the state. In the control it
dies by `os._exit`.
"""

import os
import subprocess
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(4)
comm = driftsum.init(replica_size=1)
comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
while True:
    with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
        time.sleep(0.05)
        if RANK == 1 and not RESTARTS and weights[0] == 20:
            open("stalled", "w").close()
            {"os._exit(1)" if CONTROL else "raise OSError('a batch could not be read')"}
        comm.barrier()
    note("commit", count=int(weights[0]))
"""
DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { while (!access("stalled", F_OK)) usleep(50000); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fsync(fd); }
"""


def scenario():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "disk.so", "-xc", "-"], input=DISK, text=True, check=True
    )
    job = Job(PROGRAM, 2, patience=2, checkpoints=Path.cwd() / "saved")
    job.command[:0] = ["env", f"LD_PRELOAD={os.path.abspath('disk.so')}"]
    job.launch()
    job.expect("commit", count=20)
    until(lambda: job.count() >= 30, 30)
    return job.count() >= 30, f"{job.count()} commits; launchers: {job.codes()}"


main(scenario)
