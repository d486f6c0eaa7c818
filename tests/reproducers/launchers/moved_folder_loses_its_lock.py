#!/usr/bin/env python3
"""An operator moves a live job's folder aside, and the job makes it again, without its lock.

A second job on that folder must be refused. It is let in, and the first job's save at SIGTERM is
then deleted. With --control the folder is copied instead.
"""

import os
import shutil
import subprocess
from pathlib import Path

from _common import IS_CONTROL, end, until
from _hosts import Hosts


def saved():
    return sorted(it.parent.name for it in Path().glob("checkpoints/*/whole"))


def launch(host, name):
    job.settings["job"] = name
    with open(f"log{host}", "w") as log:
        words = ["driftsum", "run", "-n", "1", "--restart", "--max-restarts", "1", "--"]
        job.launchers[host] = job.spawn(host, [*words, *job.program], stdout=log, stderr=log)
    return job.launchers[host]


with Hosts(2, "", checkpoints="checkpoints", checkpoint_every="1s", patience=1) as job:
    first = launch(0, "first")
    assert until(saved, 60), "the job saved nothing"
    if IS_CONTROL:
        subprocess.run(["cp", "-r", "checkpoints", "backup"])
    else:
        shutil.move("checkpoints", "backup")
    run = until(saved, 60)[0].rpartition("-")[2]
    second = launch(1, "second")
    assert until(lambda: second.poll() or sum(run not in it for it in saved()) > 1, 60)
    is_refused = "another job is using it" in Path("log1").read_text()
    first.terminate()
    code, left = first.wait(60), [it for it in os.listdir("checkpoints") if it.endswith(run)]
end(is_refused, f"second job refused: {is_refused}. The first exited with {code}, and has {left}")
