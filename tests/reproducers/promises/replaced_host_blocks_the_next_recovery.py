#!/usr/bin/env python3
"""Two hosts and two spares, under `--restart-job`. A host loses its power, a spare takes its place,
and the job trains on. Later the other host loses its power. A live rank has the state and a spare
is free, so the job must go on. The control has only the second loss.
"""

import signal
import time

from _job import CONTROL, LOOP, Job, main, until


def scenario():
    job = Job(
        LOOP.format(size=1000, compute=0.1),
        hosts=4,
        options="--restart-job --spares 2 --host-timeout 5s",
        checkpoints="saved",
        timeout=40,
    )
    job.launch()
    assert until(lambda: job.events("commit", count=30), 60), "the job did not start"
    if not CONTROL:
        job.signal_host(0, signal.SIGSTOP)
    assert until(lambda: job.events("commit", count=150), 60), "no spare took the first place"
    job.signal_host(1, signal.SIGSTOP)
    since = time.monotonic() + 1
    after = until(lambda: job.events("commit", since), 75)
    saw = (
        f"the job went on with commit {after[0]['count']} after {after[0]['t'] - since:.0f} s"
        if after
        else "the job made no commit in 75 s"
    )
    return (
        bool(after) and after[0]["count"] >= 150,
        f"{saw}; the free spare was due to take the place, and the job to go on from commit 150",
    )


main(scenario)
