#!/usr/bin/env python3
"""The disk is sound, but takes 26 s to sync the larger of two shards.

The first checkpoint must then be whole. But its writers count as hung, so further saves begin, and
the other shard's writers delete it as unfinished. In the control a sync takes 5 s.
"""

import subprocess
from pathlib import Path

from _support import CONTROL, COUNTER, HERE, Job, cannot_run, script, until, verdict, whole

source, library, folder = Path(__file__).with_name("_slow_sync.c"), HERE / "slow.so", HERE / "run1"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
script(COUNTER)
disk = dict(LD_PRELOAD=library, SYNC_SECONDS=5 if CONTROL else 26)
job = Job("-n 4 --restart", 10**6, replica_size=2, checkpoints=folder, checkpoint_every=0.5, **disk)
until(lambda: whole(folder, 2) or job.find("failed to save"), 120) or cannot_run("no save ended")
failures = job.find("failed to save.*")
verdict(bool(failures), failures[0] if failures else f"the folder has {whole(folder, 2)}")
