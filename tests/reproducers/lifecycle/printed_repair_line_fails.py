#!/usr/bin/env python3
"""resizing.md's `DRIFTSUM_CHECKPOINTS=... driftsum run --via ssh --restart`. A host reboots, and
the printed repair line is typed.

The line lacks the launch's settings, so the host's ranks are refused. With --control the launch had
none.
"""

import subprocess

from _hosts import IS_CONTROL, Hosts, end

with Hosts(
    3,
    "--via ./ssh --restart",
    dict(init=dict(replica_size=1)),
    job=None,
    token=None,
    replica_size=None,
) as job:
    job.write_ssh()
    job.launch(0, checkpoints=None if IS_CONTROL else "saved")
    assert job.trains(40, ranks=3), "the job did not start"
    job.power_off(2)
    job.plug(0, 2)
    line = next(it for it in job.log(0).splitlines() if "--host-index INDEX" in it).replace(
        "INDEX", "2"
    )
    with open(job.folder / "log2", "w") as log:
        job.launchers[2] = job.spawn(0, ["sh", "-c", line], stdout=log, stderr=subprocess.STDOUT)
    goes_on = job.trains(40, ranks=3)
    code, errors = (
        job.launchers[2].poll(),
        [it for it in job.log(2).splitlines() if "Mismatch" in it],
    )
end(
    goes_on,
    "the host is repaired"
    if goes_on
    else f"the repair exited with {code}: {errors[-1:]}. It must give the job its host back",
)
