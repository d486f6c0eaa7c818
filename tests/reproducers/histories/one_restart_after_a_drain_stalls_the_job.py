#!/usr/bin/env python3
"""One of three hosts is drained, and the other two train on. Later one of those is pre-empted, and
launched again.

The job waits for the drained host, though a live rank has the newest state. With --control
nobody is drained.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(3, "--restart", max_missing=1) as job:
    job.launch(0, 1, 2)
    assert job.trains(60, ranks=3), "the job did not start"
    if not IS_CONTROL:
        code, said = job.type(0, f"driftsum drain {job.address(2)}")
        assert code == 0, said
    time.sleep(2)
    assert job.trains(30, ranks=2), "the job did not go on"
    job.launchers[1].terminate()
    job.launchers[1].wait(60)
    job.launch(1)
    goes_on = job.trains(30, ranks=2, hosts=[1])
    status = job.type(0, "driftsum status")[1]
end(
    goes_on,
    "the job trains on"
    if goes_on
    else f"no commit in 30 s, though two hosts are enough:\n{status}",
)
