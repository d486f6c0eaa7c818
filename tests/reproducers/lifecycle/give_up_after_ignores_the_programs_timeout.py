#!/usr/bin/env python3
"""The program sets `timeout` to an hour, so --give-up-after is half an hour. A host with a last
copy is cut off for 35 s.

The job gives it up after half of the launcher's `timeout`, and starts again. That half is 20 s
here, and 5 minutes by default. With --control the launcher's is an hour too.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

plan = dict(init=dict(timeout=3600))
with Hosts(
    4,
    "--restart-job --spares 1 --host-timeout 5s",
    plan,
    replica_size=3,
    patience="3s",
    timeout="1h" if IS_CONTROL else "40s",
) as job:
    job.launch(0, 1, 2, 3)
    assert job.trains(40, ranks=3), "the job did not start"
    time.sleep(5)
    job.plug(1, 2)
    time.sleep(1)
    reached, cut = job.commits()[-1]["count"], time.time()
    time.sleep(34)
    job.plug(0, 2)
    assert job.trains(40), "the job did not go on"
    resumed = job.commits(cut)[0]["count"] - 1
end(
    resumed >= reached - 1,
    f"after a cut of 35 s at {reached} commits, the job went on from {resumed}. It must wait for "
    "half an hour",
)
