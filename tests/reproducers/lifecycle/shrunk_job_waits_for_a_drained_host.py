#!/usr/bin/env python3
"""A job of two hosts is shrunk to one by `driftsum drain`. That host's agent then dies. With
--control nobody was drained.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(2, "--restart-job --give-up-after 10s", max_missing=1) as job:
    job.launch(0, 1)
    assert job.trains(40, ranks=2), "the job did not start"
    if not IS_CONTROL:
        assert job.type(0, "driftsum drain 1")[0] == 0 and job.trains(30), "the job did not shrink"
    time.sleep(2)
    for host in (0, 1):
        job.signal(host, 9, having="driftsum agent")
    time.sleep(1)
    goes_on = job.trains(45)
    stall = [
        line
        for line in job.type(0, "driftsum status")[1].splitlines()
        if line.startswith("stalled")
    ]
end(
    goes_on,
    "the job goes on"
    if goes_on
    else (
        f"no commit in 45 s after its agent's death: {stall}. The job had seen that host leave, "
        "so it must go on"
    ),
)
