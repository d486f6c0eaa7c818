#!/usr/bin/env python3
"""A job of eight hosts trains on four, as `max_missing` allows, since the rest were evicted.

Two of the four reboot, one after the other, and both return. The job must go on. With --control
only one reboots.
"""

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(8, "--restart --host-timeout 2s", max_missing=4, patience="1s") as job:
    job.launch(*range(8))
    assert job.trains(60, ranks=8), "the job did not start"
    job.power_off(4, 5, 6, 7)
    assert until(lambda: "driftsum evict" in job.log(0), 60), "the job did not stall"
    code, said = job.type(0, "driftsum evict 4 5 6 7")
    assert code == 0 and job.trains(60, ranks=4), said
    before = len(job.log(0))
    job.power_off(3)
    assert until(lambda: any(it in job.log(0)[before:] for it in ("3 left", "job waits")), 60)
    if not IS_CONTROL:
        job.power_off(2)
    rebooted = [3] if IS_CONTROL else [2, 3]
    job.plug(0, *rebooted)
    job.launch(*rebooted)
    goes_on, last_line = job.trains(15, ranks=4), job.log(0).splitlines()[-1]
end(goes_on, "the job went on" if goes_on else f"all four hosts are up, but: {last_line}")
