#!/usr/bin/env python3
"""O1. A job saves in its group's folder (mode 2775, umask 022). A colleague runs the same line for
a moment, with other arguments.

`init` must raise: "a live job of another name has the folder". With --control the same user runs
both.
"""

import os
import re

from _site import FIRST, FOLDER, GROUP, IS_CONTROL, PYTHON, SECOND, end, read, start, until

shared = FOLDER / "run1"
shared.mkdir(), os.chown(shared, FIRST, GROUP), shared.chmod(0o2775)
settings = dict(DRIFTSUM_CHECKPOINTS=shared, DRIFTSUM_CHECKPOINT_EVERY="1s", DRIFTSUM_PATIENCE="3s")
line = f"exec driftsum run -n 2 --restart --max-restarts 0 -- {PYTHON} train.py 99999"


def commits(log):
    return [tuple(map(int, it)) for it in re.findall(r"committed (\d+) sum (\d+)", read(log))]


job = start(f"{line} 1", FIRST, "log.first", **settings)
assert until(lambda: len(commits("log.first")) > 50, 40), "the job did not start"
trial = start(f"{line} 1000", FIRST if IS_CONTROL else SECOND, "log.trial", **settings)
until(lambda: trial.poll() is not None or len(commits("log.trial")) > 50, 40)
trial.terminate(), trial.wait(30)
goal = len(commits("log.first")) + 200
assert until(lambda: len(commits("log.first")) > goal, 60), "the first job has stopped"
job.terminate(), job.wait(30)  # A pre-emption.

start(f"{line} 1", FIRST, "log.resumed", **settings)
assert until(lambda: commits("log.resumed"), 40), "the job did not resume"
(last, _), (number, total) = commits("log.first")[-1], commits("log.resumed")[0]
is_right = not commits("log.trial") and (number, total) == (last + 1, 2 * last + 2)
end(
    is_right,
    f"the second job made {len(commits('log.trial'))} commits (0 are due). The first resumed "
    f"with commit {number} and sum {total}, where {last + 1} and {2 * last + 2} are due",
)
