#!/usr/bin/env python3
"""Two of four hosts are cut off, and then die. A rank of a third has paused meanwhile.

The operator evicts the dead, and the fourth host may train alone. But the paused rank's last
listing shows their leases as live for ever. With --control no rank pauses.
"""

import os
import signal

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(4, "--restart --host-timeout 2s", max_missing=3, patience="1s") as job:
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1, 2, 3)
    commit = job.trains(60, ranks=4, hosts=[3])
    assert commit, "the job did not start"
    job.plug(1, 0, 1)
    assert until(lambda: "driftsum evict" in job.log(2), 60), "the job did not stall"
    if not IS_CONTROL:
        os.kill(commit["pid"], signal.SIGSTOP)
    job.power_off(0, 1)
    code, said = job.type(2, "driftsum evict 0 1")
    assert code == 0, said
    goes_on, last_line = job.trains(20, hosts=[2]), job.log(2).splitlines()[-1]
end(goes_on, "the job went on" if goes_on else f"the evicted hosts are dead, but: {last_line}")
