#!/usr/bin/env python3
"""A scheduler sends SIGTERM to the launcher and its ranks, whose handler is `sys.exit(143)`.

The ranks must put it off until the state is saved. They save nothing, and the requeued job starts
from 0. With --control only the launcher gets the signal.
"""

import os
import runpy
import signal
import sys
from pathlib import Path

from _common import IS_CONTROL, IS_RANK, end
from _hosts import TRAIN, Hosts

if IS_RANK:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    runpy.run_path(TRAIN)
    sys.exit()

with Hosts(1, "-n 2 --restart-job", [__file__], checkpoints="checkpoints") as job:
    job.launch(0)
    assert job.trains(60, 20), "the job did not start"
    ranks = [] if IS_CONTROL else [int(it.suffix[1:]) for it in Path().glob("notes.*")]
    # The pause makes the signals arrive together, however busy the machine is.
    for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
        for pid in [job.launchers[0].pid, *ranks]:
            os.kill(pid, number)
    assert job.wait(60) == [143]
    last = job.notes("count")[-1]["count"]
    job.launch(0)
    first = job.trains(60)
    assert first, "the job did not start again"
end(first > last, f"the job was pre-empted after {last} commits, and its next was number {first}")
