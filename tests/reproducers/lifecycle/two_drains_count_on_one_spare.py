#!/usr/bin/env python3
"""Four hosts and one spare. Two hosts are drained within a second, up to 20 times over.

Both drains count on that spare, both succeed, and the job stalls. With --control they are three
seconds apart.
"""

import subprocess
import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(5, "--restart --spares 1") as job:
    job.launch(*range(5))
    for turn in range(5 if IS_CONTROL else 20):
        assert job.trains(40, ranks=4), "the job is not whole"
        time.sleep(3)
        first, second, *_, asked = sorted({it["host"] for it in job.commits(time.time() - 1)})
        drain = job.spawn(
            asked, ["driftsum", "drain", job.address(first)], stderr=subprocess.DEVNULL
        )
        time.sleep(3 if IS_CONTROL else 0.2 + 0.1 * (turn % 5))
        codes = [job.type(asked, f"driftsum drain {job.address(second)}")[0], drain.wait(60)]
        if not job.trains(20):
            end(
                False,
                f"at try {turn + 1} the drains exited with {codes}, and the job made no commit "
                "in 20 s. The second must be refused",
            )
        time.sleep(0.5)
        job.launch(*[host for host, it in job.launchers.items() if it.poll() is not None])
end(True, "the job went on after every pair of drains")
