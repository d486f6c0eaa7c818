#!/usr/bin/env python3
"""A backup is restored with `cp -a` to each host's own disk. `init` should refuse: the hosts don't
share the folder.
"""

import signal
import subprocess

from _support import CONTROL, COUNTER, HERE, Job, hosts, script, until, verdict

script(COUNTER)
common = dict(replica_size=2, checkpoint_every="1s", timeout="20s")
backed_up = Job("-n 2 --restart", 10**6, checkpoints=HERE / "backup", **common)
backed_up.until("committed 120")
backed_up.end(signal.SIGTERM)
folders = [HERE / f"disk-of-host-{0 if CONTROL else it}" for it in (0, 1)]
for folder in set(folders):
    subprocess.run(["cp", "-a", HERE / "backup", folder], check=True)


def launch():
    settings, options = (
        hosts(2) | common,
        "-n 1 --hostfile hosts --restart --max-restarts 1 --host-index",
    )
    return [Job(f"{options} {it}", 10**6, checkpoints=folders[it], **settings) for it in (0, 1)]


first = launch()
until(lambda: first[0].committed() > 600 or first[0].process.poll() is not None, 45)
for it in first:
    it.process.send_signal(signal.SIGTERM)
codes, last = [it.end() for it in first], max(it.committed() for it in first)
refusals = [it.find(r"Mismatch: ranks disagree on checkpoints") for it in first]
if all(refusals) and not last and not CONTROL:
    verdict(False, "init refused the copies on both hosts, and nothing was trained")
folders[1] = folders[0]  # Host 1 is gone, and its successor sees what host 0 does.
began = int(launch()[0].until(r"begins at (\d+)")[0])
verdict(
    not last or began < last,
    f"pre-empted at {last} iterations (exit codes {codes}), it resumed at {began}; "
    "due: an error from init, or no commit lost",
)
