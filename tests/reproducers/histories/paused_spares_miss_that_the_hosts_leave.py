#!/usr/bin/env python3
"""Both hosts are pre-empted while the two spares are paused, and so have not called on them lately.

The spares must still learn that the hosts have left, and go on from the checkpoint. With --control
they are not paused.
"""

import signal
import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(4, "--restart --spares 2", patience="1s") as job:
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1, 2, 3)
    assert job.trains(60, ranks=2), "the job did not start"
    time.sleep(2)
    for spare in [] if IS_CONTROL else [2, 3]:
        job.signal(spare, signal.SIGSTOP)
    time.sleep(3)
    for host in (0, 1):
        job.launchers[host].terminate()
    for host in (0, 1):
        job.launchers[host].wait(90)
    for spare in (2, 3):
        job.signal(spare, signal.SIGCONT)
    goes_on, said = job.trains(45, ranks=2, hosts=[2, 3]), job.log(2).splitlines()[-1]
end(goes_on, "the spares train" if goes_on else f"the spares did not train: {said}")
