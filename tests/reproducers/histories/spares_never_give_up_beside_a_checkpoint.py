#!/usr/bin/env python3
"""A job has two shards, two spares, a whole checkpoint and --restart-job. One host loses power,
and the other is pre-empted.

The spares never give the silent host up, since only ranks list the folder. With --control
--give-up-after is spelt out.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

options = "--restart-job --spares 2 --host-timeout 2s" + " --give-up-after 10s" * IS_CONTROL
with Hosts(4, options, replica_size=2, timeout="20s", patience="1s", checkpoint_every="1s") as job:
    (job.folder / "saved").mkdir()
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1, 2, 3)
    assert job.trains(60, ranks=2), "the job did not start"
    time.sleep(4)
    job.power_off(0)
    job.launchers[1].terminate()
    job.launchers[1].wait(60)
    commit = job.trains(35, ranks=2, hosts=[2, 3])
    codes, said = [job.launchers[it].poll() for it in (2, 3)], job.log(2)[-600:]
if not commit:
    end(False, f"the spares did not resume, and their launchers' codes are {codes}:\n{said}")
end(commit["number"] > 0, f"the spares went on at iteration {commit['number']}")
