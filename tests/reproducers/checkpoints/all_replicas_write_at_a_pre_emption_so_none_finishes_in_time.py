#!/usr/bin/env python3
"""One save takes 15 s on the shared disk. The scheduler gives 30 s between SIGTERM and SIGKILL, to
a job of 8 replicas.

The control has one replica.
"""

import signal
import subprocess
import time
from pathlib import Path

from _support import CONTROL, COUNTER, HERE, Job, hosts, kill_all, script, until, verdict

script(COUNTER)
subprocess.run(
    [
        "cc",
        "-shared",
        "-fPIC",
        "-w",
        Path(__file__).with_name("_slow_disk.c"),
        "-o",
        HERE / "slow.so",
    ],
    check=True,
)
settings = dict(replica_size=1, checkpoints=HERE / "run1", FLOATS=15_000_000 // 8)
slow = dict(
    LD_PRELOAD=HERE / "slow.so", SLOW_FOLDER=HERE.resolve() / "run1", SLOW_QUEUE=HERE / "queue"
)
count, slots = (1, 1) if CONTROL else (4, 2)
launch = hosts(count)
jobs = [
    Job(
        f"-n {slots} --hostfile hosts --restart --host-index {it}",
        10**6,
        **launch,
        **settings,
        **slow,
    )
    for it in range(count)
]
jobs[0].until("committed 50\n")
for job in jobs:
    job.process.send_signal(signal.SIGTERM)
until(lambda: all(it.process.poll() is not None for it in jobs), 30)
kill_all()
last, drafts = (
    jobs[0].committed(),
    sorted(it.stat().st_size // 10**6 for it in (HERE / "run1").glob("*/*.part")),
)
time.sleep(0.5)
began = int(Job("-n 1", 10**6, **settings).until(r"begins at (\d+)")[0])
verdict(
    began < last,
    f"pre-empted at {last} iterations, it resumed at {began}; unfinished files had {drafts} of "
    f"15 MB; due: {last}",
)
