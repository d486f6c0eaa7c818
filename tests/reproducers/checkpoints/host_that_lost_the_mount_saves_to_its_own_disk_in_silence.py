#!/usr/bin/env python3
"""One of a sharded job's two hosts loses its mount of the shared folder. Later the job is
pre-empted and requeued.
"""

import signal
import subprocess
import time

from _support import (
    CONTROL,
    COUNTER,
    HERE,
    Job,
    cannot_run,
    hosts,
    kill_all,
    own_mounts,
    script,
    until,
    verdict,
    whole,
)

own_mounts()
script(COUNTER)
server, shared = HERE / "server", HERE / "shared"
server.mkdir(), shared.mkdir()
subprocess.run(["mount", "--bind", server, shared], check=True)


def launch():
    settings = hosts(2) | dict(replica_size=2, checkpoints=shared / "run1", checkpoint_every="1s")
    options = "-n 1 --hostfile hosts --restart --host-index"
    return [
        Job(f"{options} {it}", 10**6, before=["unshare", "--mount"], **settings) for it in (0, 1)
    ]


first = launch()
until(lambda: whole(server / "run1", 2)) or cannot_run("no checkpoint")
time.sleep(0.3)
if not CONTROL:
    subprocess.run(["umount", "--lazy", f"--namespace={first[1].process.pid}", shared], check=True)
time.sleep(10)
for it in first:
    it.process.send_signal(signal.SIGTERM)
# A host that can't save keeps trying until its scheduler kills it.
if not CONTROL and not until(lambda: all(it.process.poll() is not None for it in first), 20):
    kill_all()
codes, last = [it.end() for it in first], max(it.committed() for it in first)
said = [
    line
    for it in first
    for line in it.find(r".*(?:[Ss]av|heckpoint|folder|CHECKPOINTS).*")
    if "afresh" not in line
]
began = int(launch()[0].until(r"begins at (\d+)")[0])
verdict(
    began < last and not said,
    f"pre-empted at {last} iterations (exit codes {codes}), it resumed at {began}, and had "
    f"printed {len(said)} "
    "lines about its saves; due: no commit lost, or each failed save reported",
)
