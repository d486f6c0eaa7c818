#!/usr/bin/env python3
"""Replicas span two hosts, and have Gloo inside. All launchers get SIGTERM together, and shard 1
takes four seconds longer to write than shard 0.

The hosts of shard 0 leave, and Gloo's error then ends the ranks that are still writing. The control
has no Gloo.
"""

import signal
import subprocess
from pathlib import Path

from _gloo_inside import launch
from _support import HERE, verdict, whole

source = Path(__file__).with_name("_slow_disk.c")
subprocess.run(["cc", "-shared", "-fPIC", "-w", source, "-o", HERE / "slow.so"], check=True)
slow = dict(
    LD_PRELOAD=HERE / "slow.so", SLOW_FOLDER=HERE.resolve() / "run1", SLOW_QUEUE=HERE / "queue"
)
(first := launch(slow=slow))[0].until("committed 20\n")
for host in first:
    host.process.send_signal(signal.SIGTERM)
codes, saved = [it.end() for it in first], whole(HERE / "run1", 2)
errors = sum(bool(it.find("RuntimeError.*gloo")) for it in first)
resumed = int(launch()[0].until(r"committed (\d+)\n")[0]) - 1
verdict(
    resumed < first[0].committed(),
    f"pre-empted after {first[0].committed()} commits, the launchers exited with {codes}, and "
    f"{errors} ranks had an error of Gloo's. The folder held {saved}, and the next launch went on "
    f"from {resumed}",
)
