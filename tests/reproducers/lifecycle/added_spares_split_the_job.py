#!/usr/bin/env python3
"""Two spares are started for a running job of three hosts, with a longer hostfile, and take over
from two drained hosts.

Those two come back with the command that they had. Then the new machines are cut off, and both
sides train on. With --control the spares are in the hostfile from the start.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(5, "--restart", max_missing=1) as job:

    def launch(*hosts, knows_spares):
        job.write_hostfile(5 if knows_spares else 3)
        job.launch(*hosts, more="--spares 2" * knows_spares)
        time.sleep(5)

    launch(0, 1, 2, knows_spares=IS_CONTROL)
    assert IS_CONTROL or job.trains(40, ranks=3), "the job did not start"
    launch(3, 4, knows_spares=True)
    assert job.trains(40, ranks=3), "the job does not run"
    for host in (0, 1):
        job.type(2, f"driftsum drain {job.address(host)}")
        if not job.trains(20, ranks=3):
            end(not IS_CONTROL, "the job has not taken the spares in")
    launch(0, 1, knows_spares=IS_CONTROL)
    job.plug(1, 3, 4)
    cut = time.time()
    time.sleep(35)
    twice = job.committed_twice(cut + 1, [0, 1, 2], [3, 4])
if twice:
    end(
        False,
        f"{len(twice)} iterations were committed twice, by ranks {twice[-1][0]['members']} and "
        f"by {twice[-1][1]['members']}. "
        "At most one side may commit",
    )
end(True, "no iteration was committed twice")
