#!/usr/bin/env python3
"""Five hosts, of which two are enough. Two lose power, one after the other, and the job goes on.
The operator then drains a third.

The drain succeeds, and the job stalls. With --control the two dead hosts have been evicted first.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(5, "--restart", max_missing=3) as job:
    job.launch(0, 1, 2, 3, 4)
    assert job.trains(40, ranks=5), "the job did not start"
    for host in (4, 3):
        job.power_off(host)
        time.sleep(1)
        assert job.trains(30), "the job did not go on without a dead host"
    if IS_CONTROL:
        assert job.type(0, "driftsum evict 3 4")[0] == 0
    code, said = job.type(0, "driftsum drain 2")
    goes_on = job.trains(45)
    stall = [
        line
        for line in job.type(0, "driftsum status")[1].splitlines()
        if line.startswith("stalled")
    ]
if not goes_on:
    end(
        False,
        f"drain exited with {code} ({said!r}), and the job made no commit in 45 s: {stall}. It "
        "must refuse, or the job go on",
    )
end(True, f"drain exited with {code}, and the job goes on")
