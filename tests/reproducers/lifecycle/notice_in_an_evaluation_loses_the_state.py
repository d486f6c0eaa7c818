#!/usr/bin/env python3
"""One host gets SIGTERM while all ranks evaluate for 30 s between two iterations, and then sum
their scores.

It leaves after 11 s without saving, the others' sum raises, and the state is gone. With --control
the evaluation takes 8 s.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(
    4,
    "--restart --spares 1",
    dict(evaluates_at=20, busy_seconds=8 if IS_CONTROL else 30),
    checkpoints="saved",
) as job:
    job.launch(0, 1, 2, 3)
    assert until(lambda: any(it["count"] == 20 for it in job.commits()), 60), (
        "the job did not train"
    )
    time.sleep(2)
    job.launchers[0].terminate()
    until(
        lambda: (
            job.commits()[-1]["count"] > 20
            or all(it.poll() is not None for it in job.launchers.values())
        ),
        70,
    )
    reached, codes = job.commits()[-1]["count"], [it.poll() for it in job.launchers.values()]
    saved = [it.name for it in job.folder.glob("saved/iteration-*")]
end(
    reached > 20,
    f"the job came to {reached} commits, its launchers' codes are {codes}, and it saved "
    f"{saved or 'nothing'}. It must go on past 20",
)
