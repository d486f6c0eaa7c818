#!/usr/bin/env python3
"""A host is cut off, and the operator evicts the two others there. Their leases refute that.

They finish the job, and remove their leases. The host then takes the eviction for true, and trains
the job again. With --control nobody is evicted.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

options, plan = "--restart --host-timeout 2s", dict(iterations=150)
with Hosts(3, options, plan, max_missing=2, patience="1s") as job:
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1, 2)
    assert job.trains(60, ranks=3), "the job did not start"
    job.plug(1, 2)
    since = time.time()
    assert until(lambda: "driftsum evict" in job.log(2), 60), "the host did not stall"
    if not IS_CONTROL:
        code, said = job.type(2, "driftsum evict 0 1")
        until(lambda: code or "evicted hosts" in job.log(2), 6)
    assert not job.committed_twice(since, [0, 1], [2]), "the leases did not refute the eviction"
    assert [job.launchers[it].wait(120) for it in (0, 1)] == [0, 0], "the job did not finish"
    twice = until(lambda: job.committed_twice(since, [0, 1], [2]), 10)
if twice:
    end(False, f"after the job's end, iteration {twice[0][0]['number']} was committed again")
end(True, "only one side trained")
