#!/usr/bin/env python3
"""Under --restart, both hosts with ranks die before the first checkpoint, and are evicted.

The job is lost, so the spares must exit with 86. They train from 0 instead. With --control the job
has no DRIFTSUM_CHECKPOINTS.
"""

from _common import IS_CONTROL, end, until
from _hosts import Hosts

with Hosts(4, "--restart --spares 2", checkpoints=None if IS_CONTROL else "checkpoints") as job:
    job.launch(0, 1, 2, 3)
    assert job.trains(60, 20) and job.has_spares(2), "the job did not start"
    job.power_off(0, 1)
    before = len(job.notes("count"))
    assert until(lambda: job.type(2, "driftsum evict 0 1")[0] == 0, 60)
    until(lambda: job.notes("count")[before:] or None not in job.wait(0), 90)
    counts, codes = [it["count"] for it in job.notes("count")[before - 1 :]], job.wait(0)[2:]
end(codes == [86, 86], f"the spares' exit codes: {codes}; the commits went {counts[:2]}")
