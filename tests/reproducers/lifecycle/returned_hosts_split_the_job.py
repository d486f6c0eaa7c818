#!/usr/bin/env python3
"""Two racks of two hosts. One host of each rack is rebooted in good order, and comes back while the
racks are cut apart.

Each rack still takes the other's rebooted host for dead, so each counts one absent host, and both
go on. With --control the two hosts are back before the cut.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(4, "--restart-job --give-up-after 10s", max_missing=2) as job:
    job.launch(0, 1, 2, 3)
    assert job.trains(40, ranks=4), "the job did not start"
    for host in (1, 3):
        job.launchers[host].terminate()
        job.launchers[host].wait(30)
    assert job.trains(30), "hosts 0 and 2 did not go on"
    if IS_CONTROL:
        job.launch(1, 3)
        assert job.trains(30, ranks=4), "the hosts did not come back"
    time.sleep(2)
    job.plug(1, 2, 3)
    cut = time.time()
    if not IS_CONTROL:
        job.launch(1, 3)
    time.sleep(30)
    twice = job.committed_twice(cut + 1, [0, 1], [2, 3])
    job.plug(0, 2, 3)
    time.sleep(20)
    later = {tuple(it["members"]) for it in job.commits(time.time() - 2)}
if twice:
    end(
        False,
        f"{len(twice)} iterations were committed twice, by ranks {twice[0][0]['members']} and by "
        f"{twice[0][1]['members']}. "
        f"20 s after the cut had healed, commits had the members {sorted(later)}. At most one "
        "side may commit",
    )
end(
    True,
    f"no iteration was committed twice. After the cut, commits had the members {sorted(later)}",
)
