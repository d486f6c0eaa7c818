#!/usr/bin/env python3
"""DRIFTSUM_JOB and DRIFTSUM_TOKEN are exported, and `driftsum run -n 1` is typed twice.

With --control no token is exported.
"""

from _support import CONTROL, COUNTER, HERE, Job, script, until, verdict, whole

script(COUNTER)
settings = {"replica_size": 1, "checkpoints": HERE / "run", "checkpoint_every": "300ms"}
settings |= {"job": "run1", "patience": 2} | ({} if CONTROL else {"token": "0123456789abcdef" * 2})
first = Job("-n 1", 10**9, **settings)
until(lambda: whole(HERE / "run", 1))
second = Job("-n 1", 10**9, **settings)
until(lambda: second.committed() or second.process.poll() is not None)
if not second.committed():
    verdict(False, f"the second is refused {second.find('ConfigError.*')}")
failures = until(lambda: first.find("failed to save.*"), 10)
verdict(True, f"two jobs train in one folder. The first says {failures and failures[0]}")
