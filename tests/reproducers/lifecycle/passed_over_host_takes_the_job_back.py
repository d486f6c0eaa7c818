#!/usr/bin/env python3
"""Three of four hosts lose power and boot again, while the fourth is cut off. The job gives that
one up, and trains far past it.

When the fourth is heard again, all hosts kill their ranks, and go back to its old state. That takes
a job which had recovered from a fault once before, since its last checkpoint. With --control it had
not.
"""

import os
import signal
import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(
    4, "--restart-job --give-up-after 5s --host-timeout 5s", max_missing=1, checkpoints="saved"
) as job:
    job.launch(0, 1, 2, 3)
    assert job.trains(40, ranks=4), "the job did not start"
    time.sleep(2)
    for launcher in job.launchers.values():  # A pre-emption, which leaves a checkpoint.
        launcher.terminate()
    assert all(it.wait(40) == 143 for it in job.launchers.values())
    job.launch(0, 1, 2, 3)
    assert job.trains(40, ranks=4), "the job did not resume"
    time.sleep(1)
    if not IS_CONTROL:  # The earlier fault: all ranks crash, and --restart-job starts them again.
        for pid in {it["pid"] for it in job.commits(time.time() - 1)}:
            os.kill(pid, signal.SIGKILL)
        assert job.trains(40, ranks=4), "the job did not start again"
    time.sleep(2)
    job.plug(1, 3)
    job.power_off(0, 1, 2)
    old = job.commits(hosts=[3])[-1]["count"]
    job.plug(0, 0, 1, 2)
    job.launch(0, 1, 2)
    assert job.trains(60, ranks=3), "the job did not give host 3 up"
    assert until(lambda: job.commits()[-1]["count"] > old + 150, 60), "the job did not train on"
    reached, healed = job.commits()[-1]["count"], time.time()
    job.plug(0, 3)
    time.sleep(20)
    lowest = min((it["count"] for it in job.commits(healed)), default=reached)
    goes_on = job.trains(20)
text = f"the job had {reached} commits when the host with {old} was heard again, and "
end(
    lowest >= reached and goes_on,
    text
    + (f"went on from {lowest - 1}" if goes_on else "stopped")
    + f". It must go on from {reached}",
)
