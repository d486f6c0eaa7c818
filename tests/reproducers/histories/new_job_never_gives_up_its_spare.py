#!/usr/bin/env python3
"""A new job has --restart-job and an empty folder of checkpoints. Its spare never comes.

It used to start after half of `timeout`, and now fails. With --control --give-up-after is spelt
out.
"""

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(
    3,
    "--restart-job --spares 1 --host-timeout 2s" + " --give-up-after 8s" * IS_CONTROL,
    timeout="16s",
) as job:
    (job.folder / "saved").mkdir()
    job.settings["checkpoints"] = job.folder / "saved"
    job.launch(0, 1)
    until(lambda: job.commits() or job.launchers[0].poll() is not None, 60)
    trains, code = job.commits(), job.launchers[0].poll()
end(
    trains,
    "the job trains" if trains else f"the job never started, and a launcher's code is {code}",
)
