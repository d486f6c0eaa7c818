#!/usr/bin/env python3
"""Two experiments differ only in a variable, and are given one folder.

The second goes on from the first one's state. With --control it has its own folder.
"""

from _support import CONTROL, COUNTER, HERE, Job, script, train_and_save, verdict

script(COUNTER)
train_and_save(HERE / "first", replica_size=1, RATE=1)
folder = HERE / ("second" if CONTROL else "first")
second = Job("-n 1", 10**9, checkpoints=folder, replica_size=1, RATE=2)
second.until(r"begins at \d+\n|ConfigError")
began = second.find(r"begins at (\d+)")
verdict(began not in ([], ["0"]), f"the second experiment began at {began}")
