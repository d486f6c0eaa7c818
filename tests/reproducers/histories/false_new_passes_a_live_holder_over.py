#!/usr/bin/env python3
"""One of three hosts is cut off. The others boot, and are launched with --new by mistake.

The job's folder shows that a rank of an earlier run lives, so they must not begin from 0. With
--control they are launched without --new.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(3, "--restart --host-timeout 2s", max_missing=1) as job:
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1, 2)
    assert until(lambda: len(job.commits()) > 60, 60), "the job did not start"
    job.power_off(0, 1)
    job.plug(1, 0, 1)
    since = time.time()
    job.launch(0, 1, more="" if IS_CONTROL else "--new")
    job.trains(15, hosts=[0, 1])
    job.plug(0, 0, 1)
    assert job.trains(60, hosts=[0, 1]), "the job did not go on"
    first = job.commits(since, [0, 1])[0]["number"]
end(first >= 19, f"the new launchers' first commit was of iteration {first}")
