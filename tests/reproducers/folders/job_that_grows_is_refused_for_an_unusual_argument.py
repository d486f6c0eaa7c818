#!/usr/bin/env python
"""Each host passes its script `--data-part N`. The job runs on one host, and resumes on two.

It must resume, also if the second host starts first. With --control the hosts pass the same
arguments.
"""

import signal

from _support import CONTROL, COUNTER, HERE, Job, hosts, script, until, verdict

script(COUNTER)
common = {"checkpoints": HERE / "run", "replica_size": 1}
(first := Job("-n 1 --restart-job", 10**9, "--data-part", 0, **common)).until("committed 20\n")
first.end(signal.SIGTERM)
settings, before = hosts(2) | common, {*(HERE / "run").rglob("*")}


def launch(index):
    options = f"-n 1 --hostfile hosts --host-index {index}"
    return Job(options, 10**9, "--data-part", 0 if CONTROL else index, **settings)


second = launch(1)
until(lambda: {*(HERE / "run").rglob("*")} - before, 10)
launch(0)
second.until(r"begins at \d+\n|ConfigError.*\n")
began = second.find(r"begins at (\d+)")
verdict(not began, f"the new host began at {began} {second.find('ConfigError.*')}")
