#!/usr/bin/env python3
"""`DRIFTSUM_JOB=run1 DRIFTSUM_CHECKPOINTS=saved driftsum run --via ssh ...`: the terminal closes,
and the line is typed again.

The second launch is neither a repair nor refused. It trains beside the first, and the first one's
checkpoints are deleted as they are written. With --control the launches have no name, and the
second is refused.
"""

import signal
import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(
    3,
    "--via ./ssh --restart",
    job=None if IS_CONTROL else "run1",
    token=None,
    checkpoints="saved",
    checkpoint_every="1s",
) as job:
    job.write_ssh()
    job.launch(0)
    assert job.trains(40, ranks=3), "the job did not start"
    time.sleep(4)
    first = {it["pid"] for it in job.commits()}
    job.launchers[0].send_signal(signal.SIGHUP)
    job.launchers[0].wait(10)
    job.launch(0)
    time.sleep(15)
    job.launchers[0].send_signal(signal.SIGINT)  # The operator sees the mistake.
    job.launchers[0].wait(30)
    twice = {it["number"] for it in job.commits() if it["pid"] not in first}
    time.sleep(15)
    reached = job.commits()[-1]["count"]
    saved = sorted(
        int(it.parent.name.split("-")[1]) for it in job.folder.glob("saved/iteration-*/whole")
    )
end(
    not twice and saved[-1] > reached - 60,
    f"a second job of the same name committed {len(twice)} iterations again. 15 s after it had "
    "been "
    f"ended, the first had {reached} commits, saved every second, and its folder held {saved}. "
    "The second must be refused, and the saves kept",
)
