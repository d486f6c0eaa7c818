#!/usr/bin/env python3
"""A live job's folder is deleted, and a host is repaired before the next save.

The job is then drained, which must save it. With --control the folder is not deleted.
"""

import signal

from _support import CONTROL, COUNTER, HERE, Job, hosts, script, until, verdict, whole

script(COUNTER)
folder = HERE / "run"
settings = hosts(2) | {"replica_size": 1, "max_missing": 1, "checkpoints": folder}


def launch(index):
    return Job(f"-n 1 --restart --hostfile hosts --host-index {index}", 10**9, **settings)


first, second = launch(0), launch(1)
until(lambda: first.committed() > 10)
second.end(signal.SIGTERM)
if not CONTROL:
    folder.rename(HERE / "deleted")
repair = launch(1)
until(lambda: repair.committed() or repair.find("Mismatch") or repair.process.poll() is not None)
repair.end(signal.SIGTERM)
first.end(signal.SIGTERM)
verdict(
    not whole(folder, 1),
    f"trained {first.committed()}, saved {whole(folder, 1)} {first.find('failed to save.*')[:1]}",
)
