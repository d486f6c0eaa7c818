#!/usr/bin/env python3
"""As in deploy/kubernetes.yaml: a pod is evicted while each rank writes its part of the model, and
a new pod takes its index.

The new launcher exits with 0, so every index succeeds, and the model lacks a part. With --control
nobody is evicted.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(
    4,
    "--restart --spares 1",
    dict(iterations=20, busy_seconds=30),
    max_missing=1,
    checkpoints="saved",
) as job:
    job.launch(0, 1, 2, 3)
    assert until(lambda: any(it["count"] == 20 for it in job.commits()), 60), (
        "the job did not train"
    )
    if not IS_CONTROL:
        time.sleep(2)
        job.launchers[0].terminate()
        job.launchers[0].wait(60)
        time.sleep(2)
        job.launch(0)
    until(lambda: all(it.poll() is not None for it in job.launchers.values()), 60)
    codes, parts = (
        [it.poll() for it in job.launchers.values()],
        sorted(it.name for it in job.folder.glob("model.*")),
    )
end(
    len(parts) == 3 or any(codes),
    f"each host's last launcher exited with {codes}, and the model has {parts}. It needs all "
    "three, or an error",
)
