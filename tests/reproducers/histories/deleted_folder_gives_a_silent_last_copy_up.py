#!/usr/bin/env python3
"""A job's folder is deleted. One host pauses, and the other and the spare return with empty disks.

With no checkpoint and no --give-up-after, they must wait for the last copy. They take the empty
folder as proof that the job is new. With --control the folder stays.
"""

import shutil
import signal

from _hosts import IS_CONTROL, Hosts, end

options = "--restart-job --spares 1 --host-timeout 2s"
with Hosts(3, options, timeout="16s", patience="1s", checkpoint_every="1h") as job:
    (saved := job.folder / "saved").mkdir()
    job.settings["checkpoints"] = saved
    job.launch(0, 1, 2)
    assert job.trains(60, ranks=2), "the job did not start"
    job.signal(0, signal.SIGSTOP)
    job.plug(1, 0)
    job.power_off(1, 2)
    for folder in [job.folder / "1", job.folder / "2"] + [saved] * (not IS_CONTROL):
        shutil.rmtree(folder)
        folder.mkdir()
    job.plug(0, 1, 2)
    job.launch(1, 2)
    commit = job.trains(25, hosts=[1, 2])
end(not commit, f"the job went back to iteration {commit['number']}" if commit else "no new run")
