#!/usr/bin/env python3
"""Three hosts lose power and boot again, while their spare is cut off. The job starts without it,
and trains.

When the spare, which holds nothing, is heard again, the job throws its state away. That takes an
earlier run which had recovered from a fault once. With --control it had not.
"""

import os
import signal
import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(4, "--restart-job --spares 1 --give-up-after 5s --host-timeout 5s") as job:
    job.launch(0, 1, 2, 3)
    assert job.trains(40, ranks=3), "the job did not start"
    time.sleep(1)
    if not IS_CONTROL:  # The earlier fault: all ranks crash, and --restart-job starts them again.
        for pid in {it["pid"] for it in job.commits()}:
            os.kill(pid, signal.SIGKILL)
        assert job.trains(40, ranks=3), "the job did not start again"
    time.sleep(3)
    job.plug(1, 3)
    job.power_off(0, 1, 2)
    job.plug(0, 0, 1, 2)
    job.launch(0, 1, 2)
    assert job.trains(40, ranks=3), "the job did not start without its spare"
    time.sleep(15)
    reached, healed = job.commits()[-1]["count"], time.time()
    job.plug(0, 3)
    time.sleep(20)
    lowest = min((it["count"] for it in job.commits(healed)), default=reached)
    goes_on, codes = job.trains(20), [it.poll() for it in job.launchers.values()]
outcome = f"went on from {lowest - 1}" if goes_on else f"ended with {codes}"
end(
    lowest >= reached and goes_on,
    f"the job had {reached} commits when its spare was heard again, and {outcome}. It must go on "
    f"from {reached}",
)
