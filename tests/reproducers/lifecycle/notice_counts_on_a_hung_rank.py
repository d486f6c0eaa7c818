#!/usr/bin/env python3
"""Two replicas, a spare and DRIFTSUM_CHECKPOINTS. Rank 1 hangs. Before its launcher has killed it,
rank 0's host is pre-empted.

That host takes the hung rank for a copy of the state, and leaves without saving. With --control
rank 1 is dead, and not hung.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(3, "--restart-job --spares 1 --hang-timeout 40s", checkpoints="saved") as job:
    job.launch(0, 1, 2)
    assert job.trains(40, ranks=2), "the job did not start"
    time.sleep(3)
    (job.folder / "hang.1").touch()
    assert until(lambda: "hung ranks" in job.type(0, "driftsum status")[1], 20), (
        "status did not name the hung rank"
    )
    reached = job.commits()[-1]["count"]
    if IS_CONTROL:
        job.signal(1, 9, having=f"python {job.program[1]} ", but=job.launchers[1].pid)
    job.launchers[0].terminate()
    code = job.launchers[0].wait(60)
    commit = job.trains(60)
    saved = [it.name for it in job.folder.glob("saved/iteration-*")]
if not commit or commit["count"] <= reached:
    end(
        False,
        f"the healthy host left with {code} after {reached} commits, and saved "
        f"{saved or 'nothing'}. The job then "
        f"{'went back' if commit else 'made no commit in 60 s, well past --hang-timeout'}. It "
        f"must go on from {reached}",
    )
end(True, f"the job went on from {reached}")
