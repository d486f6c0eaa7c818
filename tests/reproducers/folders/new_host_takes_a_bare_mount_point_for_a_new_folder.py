#!/usr/bin/env python3
"""A job has saved on a mount. It is launched again on a new host, with a new home and no mount.

It must not start from 0. With --unlisted the host's /etc/fstab lacks the mount too, and then
nothing can tell. With --control the mount stays.
"""

import subprocess
import sys

from _support import CONTROL, HERE, Job, mount, own_mounts, train_and_save, until, verdict

own_mounts()
for name in ("server", "shared", "etc", "new home"):
    (HERE / name).mkdir()
shared, home = HERE / "shared", HERE / "new home"
mount("--bind", HERE / "server", shared)
if "--unlisted" not in sys.argv:
    (HERE / "etc/fstab").write_text(f"# Shared\n\nserver:/jobs\t{shared}  nfs4 defaults 0 0\n")
    mount("-t", "overlay", "etc", "-o", f"lowerdir={HERE}/etc:/etc", "/etc")
train_and_save(shared / "job", replica_size=1)
if not CONTROL:
    subprocess.run(["umount", "--lazy", shared], check=True)
mount("-t", "tmpfs", "new", "/dev/shm")
job = Job("-n 1", 10**9, checkpoints=shared / "job", replica_size=1, HOME=home, TMPDIR=home)
until(lambda: job.find("begins at|waits for the folder"))
begins = job.find(r"begins at (\d+)")
verdict(begins == ["0"] or not (begins or job.find("waits for")), f"the launch began at {begins}")
