#!/usr/bin/env python3
"""One of two launchers has ended. The other host is well, but its logins print "timed out".

They succeed all the same, as when a line of .bashrc fails. With --control they print other words.
"""

import os
import signal
from pathlib import Path

from _support import CONTROL, COUNTER, HERE, Job, hosts, script, until, verdict

script(COUNTER)
noise = "curl: (7) Connection refused" if CONTROL else "curl: (28) Connection timed out"
script(f'#!/bin/sh\necho "{noise}" >&2\nshift\nsh -c "$*"\nexit $?\n', "ssh")
(HERE / "ssh").chmod(0o755)
settings = hosts(2) | {"replica_size": 1, "max_missing": 1}
job = Job("-n 1 --hostfile hosts --via ./ssh", 10**9, **settings)
(rank,) = job.until(r"rank 1 pid (\d+) ")
until(lambda: job.committed() > 10)
launcher = int(Path(f"/proc/{rank}/stat").read_text().rpartition(")")[2].split()[1])
os.kill(launcher, signal.SIGTERM)
job.until(r"\(index 1\) has exited")
has_ended = until(lambda: job.process.poll() is not None, 55)
count = job.committed()
trains = bool(until(lambda: job.committed() > count + 5, 10))
verdict(
    has_ended and trains,
    f"host 0 trains: {trains}. Starter's code: {job.process.poll()} {job.find('there is no.*')}",
)
