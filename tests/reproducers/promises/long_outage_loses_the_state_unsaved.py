#!/usr/bin/env python3
"""The documented loop, under `driftsum run --restart` with DRIFTSUM_CHECKPOINTS. The network is out
for longer than `timeout`, which is 25 s here and 10 minutes by default. Nothing is killed, so no
commit may be lost.

With --one-host, one host of three loses its power instead, and is started again as late. The
control's outage is shorter.
"""

import signal
import sys
import time

from _job import CONTROL, LOOP, Job, main, until


def scenario():
    job = Job(
        LOOP.format(size=1000, compute="2 if it.number == 20 else 0.01"),
        hosts=3,
        checkpoints="saved",
        timeout=25,
    )
    job.launch()
    assert until(lambda: len(job.events("body", number=20)) == 3, 60), "the job did not start"
    if "--one-host" in sys.argv:
        job.signal_host(2, signal.SIGSTOP)

        def repair():
            return (job.signal_host(2, signal.SIGKILL), time.sleep(1), job.launch(2))
    else:
        repair = job.cut()
    time.sleep(15 if CONTROL else 33)
    since = time.monotonic()
    repair()
    codes, count = job.next_commit(since)
    return (
        count == 21,
        f"after the outage the launchers' exit codes were {codes}, and the next commit was "
        f"number {count}; 21 was due",
    )


main(scenario)
