#!/usr/bin/env python3
"""A program runs two jobs in turn. During the first, two hosts are pre-empted, and the two spares
take over.

The second job waits for those that left, and fails at `timeout`. With --control nobody leaves.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

PROGRAM = """
import os, time, driftsum
for name in ("first", "second"):
    if not os.path.exists(f"done.{name}"):
        with driftsum.init(job=name) as comm:
            comm.share_state(lambda: 0, lambda _: None)
            while comm.committed < 150:
                with comm.iteration(lambda: None):
                    time.sleep(0.1)
                open("started", "w").close()
        open(f"done.{name}", "w").close()
"""

with Hosts(6, "--restart --spares 2", timeout="40s") as job:
    job.program = ["python", "-c", PROGRAM]
    job.launch(*range(6))
    assert until((job.folder / "started").exists, 40), "the job did not start"
    for host in () if IS_CONTROL else (0, 1):
        time.sleep(3)
        job.launchers[host].terminate()
    until(lambda: all(it.poll() is not None for it in job.launchers.values()), 100)
    codes, done = (
        [it.poll() for it in job.launchers.values()],
        sorted(it.suffix[1:] for it in job.folder.glob("done.*")),
    )
end(
    len(done) == 2,
    f"the jobs {done} finished, and the launchers exited with {codes}. Both must finish, since "
    "every place has a host",
)
