#!/usr/bin/env python3
"""Two replicas span three hosts each, and restart as a whole, as with NCCL or Gloo inside.

One host of each is cut off until spares have their places. No process crashes, so the job must go
on from its last commit once the cut is over (P60). Two launchers race, so there are up to three
cuts. In the control each rank restarts by itself.
"""

import time
from pathlib import Path

from _hosts import IS_CONTROL, TRAIN, Hosts, end, until

with Hosts(8, "--restart --spares 2 --host-timeout 1s", replica_size=3, patience="1s") as job:
    tie = "" if IS_CONTROL else "comm.restart_with_replica(), "
    program = Path(TRAIN).read_text().replace("comm.share_state", tie + "comm.share_state")
    (job.folder / "train.py").write_text(program)
    job.program[1] = "train.py"
    job.launch(*range(8))
    assert job.trains(60, ranks=6), "the job did not start"
    assert until(lambda: len({it["rank"] for it in job.commits()}) == 6, 60), "a rank is silent"
    for _ in range(3):
        homes = {it["rank"]: it["host"] for it in job.commits()}
        job.plug(1, homes[0], homes[4])
        seen = len(job.log(homes[2]))
        until(lambda: "died of" in job.log(homes[2])[seen:], 5)  # noqa: B023
        before, since = job.commits()[-1]["number"], time.time()
        job.plug(0, homes[0], homes[4])
        launcher = job.launchers[homes[2]]
        until(lambda: launcher.poll() is not None or job.trains(1, ranks=6), 90)  # noqa: B023
        if not job.commits(since) or launcher.poll() is not None:
            end(False, f"the job stopped after commit {before}, with exit code {launcher.poll()}")
        if (after := job.commits(since)[0]["number"]) < before:
            end(False, f"commit {after} followed commit {before}")
end(True, "the job went on after three cuts")
