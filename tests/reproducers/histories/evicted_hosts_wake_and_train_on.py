#!/usr/bin/env python3
"""Two of three hosts are paused and cut off. The operator evicts them, and the third trains on.

They wake, still cut off, but with the job's folder. They must stop, and join the third once the
network is whole. With --control they stay paused until then.
"""

import signal
import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(3, "--restart --host-timeout 2s", max_missing=2, patience="1s") as job:
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1, 2)
    assert job.trains(60, ranks=3), "the job did not start"
    for host in (0, 1):
        job.signal(host, signal.SIGSTOP)
    job.plug(1, 2)
    assert until(lambda: "driftsum evict" in job.log(2), 60), "the host did not stall"
    code, said = job.type(2, "driftsum evict 0 1")
    assert code == 0 and job.trains(60, hosts=[2]), said
    if IS_CONTROL:
        job.plug(0, 2)
    for host in (0, 1):
        job.signal(host, signal.SIGCONT)

    def one_side_has_stopped():
        sides = [job.commits(time.time() - 8, side) for side in ([0, 1], [2])]
        return bool(sides[0]) != bool(sides[1])

    if not IS_CONTROL:
        time.sleep(10)
        if not until(one_side_has_stopped, 40):
            end(False, "both sides train on")
    job.plug(0, 2)
    is_whole = job.trains(60, ranks=3)
end(is_whole, f"one side stopped, and the job {'is' if is_whole else 'is not'} whole again")
