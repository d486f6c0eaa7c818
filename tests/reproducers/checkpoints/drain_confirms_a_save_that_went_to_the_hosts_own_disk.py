#!/usr/bin/env python3
"""A host with the only copy of a shard has lost its mount of the shared folder, so the operator
drains it.
"""

import subprocess

from _support import CONTROL, COUNTER, HERE, Job, hosts, own_mounts, script, verdict

own_mounts()
script(COUNTER)
server, shared = HERE / "server", HERE / "shared"
server.mkdir(), shared.mkdir()
subprocess.run(["mount", "--bind", server, shared], check=True)

settings = hosts(3) | dict(replica_size=2, checkpoints=shared / "run1")
options = "-n 1 --hostfile hosts --restart-job --spares 1 --host-index"
jobs = [Job(f"{options} {it}", 10**6, before=["unshare", "--mount"], **settings) for it in range(3)]
jobs[0].until("committed 200\n")
if not CONTROL:
    subprocess.run(["umount", "--lazy", f"--namespace={jobs[1].process.pid}", shared], check=True)
env = jobs[0].env | {"DRIFTSUM_SEEDS": ",".join((HERE / "hosts").read_text().split())}
drain = subprocess.run(
    ["driftsum", "drain", "1"], env=env, capture_output=True, text=True, timeout=90
)
if drain.returncode:
    verdict(CONTROL, f"drain refuses: {drain.stderr.strip()}")
last, began = jobs[1].committed(), int(jobs[2].until(r"begins at (\d+)")[0])
verdict(
    began < last,
    f"drain exits with 0 at {last} iterations, and the job goes on from {began}; due: {last}, or "
    "a refusal",
)
