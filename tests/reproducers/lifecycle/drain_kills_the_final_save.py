#!/usr/bin/env python3
"""A host is drained during the job's last iteration. After that, each rank takes 30 s to write its
part of the model.

The drain kills its rank in the middle of that, and all exit with 0. With --control it comes an
iteration earlier.
"""

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(4, "--restart --spares 1", dict(iterations=4, step_seconds=3, busy_seconds=30)) as job:
    job.launch(0, 1, 2, 3)
    assert until(lambda: any(it["count"] == 3 - IS_CONTROL for it in job.commits()), 60), (
        "the job did not train"
    )
    code, _ = job.type(0, "driftsum drain 0")
    until(lambda: all(it.poll() is not None for it in job.launchers.values()), 60)
    codes, parts = (
        [it.poll() for it in job.launchers.values()],
        sorted(it.name for it in job.folder.glob("model.*")),
    )
end(
    len(parts) == 3,
    f"drain exited with {code} and the launchers with {codes}. The model has the parts {parts}, "
    "and must have all three",
)
