#!/usr/bin/env python3
"""Two machines share a home. Each runs a job of its own, in its own scratch/run.

Only the first machine's scratch is a mount. With --control each has its own home.
"""

from _support import CONTROL, HERE, own_mounts, run, train_and_save, verdict

own_mounts()
(HERE / "scratch").mkdir()
(other_home := HERE / "home").mkdir()
folder = HERE / "scratch" / "run"
boot = """python -c "import socket; socket.sethostname('first')" && mount -t tmpfs none scratch"""
first = ["unshare", "--mount", "--uts", "sh", "-c", f'{boot} && exec "$@"', "-"]
train_and_save(folder, replica_size=1, before=first, HOME=other_home if CONTROL else HERE)
job = run("-n 1", 5, checkpoints=folder, replica_size=1, timeout=10)
verdict(job.committed() != 5, f"{job.committed()} iterations {job.find('ConfigError.*')}")
